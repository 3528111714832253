# After the loss of every log, an old revocation needed no `--reapprove`

**Found by** a model while fixing `restore-forgets-revocations.md`.

**Symptom.** After a forced restore from the gateways, a pool file approved a revoked digest without `--reapprove`, if the revocation was older than the last 256 or was made by 0.3.0.

**Cause.** No survivor had the record. Every policy update repeated the gateways' list, so it was kept short.

**Fix.** The policy has hashes of all 50,000 revocations that the controllers remember, and an update carries only the added ones (`RevokedIds`). Each new leader adds those that only its log has. A gateway of 0.3.0 relayed an incomplete list, which 0.4.0 repaired; such gateways are now refused.

**Cost.** 16 bytes per revocation, at most 800 KB, in the policy that a gateway writes for each change. The first upgraded leader of a pool with revocations makes one revision.

**Tests.** `ForcedRestoreTest.oldRevocationSurvivesARestoreWithoutAFile`, `revocationThatOnlyTheLogHasReachesTheGateways`; `PolicySnapshotTest`.

# A revoked environment needed no `--reapprove` after a forced restore

**Found by** a model-run check of the operator's tools on 0.5.0. After a restore from the gateways, `deploy --environment` with the revoked file succeeded, and it served again.

**Cause.** The policy had the hashes of revoked environments, but `RecentRevocations.checkModels` looked up only the models' own digests. `BackupMerge` inferred no environment either.

**Fix.** Both use `PolicySnapshot.listArtifacts`.

**Test.** `StoredObjectsTest.revokedEnvironmentServesNoNewDigestAfterAForcedRestore`.

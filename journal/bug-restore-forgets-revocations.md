# After a forced restore without a file, a backup approved a revoked digest

**Found by** a model-run black-box test of the operator's commands.

**Symptom.** All disks were lost, and `snapshot restore --force` took the policy from the gateways. `snapshot restore BACKUP` then needed no `--reapprove`, and the revoked digest gave 20 of 20 results.

**Cause.** The gateways' policy has no list of revocations.

**Fix.** The state records the revision that came from the gateways. `BackupMerge` infers that whatever an earlier backup approves, and the policy does not, was revoked. A forced restore with the file stores those revocations and the file's own.

**Cost.** No survivor knows a digest that is in no backup. Such a digest stays revoked, but a pool file that names it needs no `--reapprove`. The restore says so.

**Test.** `ForcedRestoreTest.backupNeedsReapproveAfterARestoreWithoutAFile`, `ControllerEpochTest.forcedRestoreKeepsTheRevocationsThatTheGatewaysKnow`.

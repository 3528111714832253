# After a forced restore without a file, a backup approved a revoked digest

**Found by** a model-run black-box test of the operator's commands.

**Symptom.** All disks were lost, and `snapshot restore --force` took the policy from the gateways. `snapshot restore BACKUP` then needed no `--reapprove`, and the revoked digest gave 20 of 20 results.

**Cause.** The gateways' policy has no list of revocations.

**Fix.** The policy carries hashes of the last 256 revocations (`RecentRevocations`), so a pool file needs `--reapprove` too. A first version only warned about pool files. The state also records the revision that came from the gateways. `BackupMerge` infers that whatever an earlier backup approves, and the policy does not, was revoked. A forced restore with the file stores those revocations and the file's own.

**Cost.** See `old-revocations-lost.md`, which lifted the limit of 256.

**Test.** `ForcedRestoreTest.backupNeedsReapproveAfterARestoreWithoutAFile`, `poolFileNeedsReapproveAfterARestoreWithoutAFile`; `ControllerEpochTest.forcedRestoreKeepsTheRevocationsThatTheGatewaysKnow`.

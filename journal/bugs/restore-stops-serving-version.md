# Restoring a backup from before a deployment caused an outage

**Found by** a model-run check of backups. A critical model refused every request while its earlier version loaded.

**Cause.** The restore revoked the serving digest, which the backup lacked, in the revision that activated the earlier one.

**Fix.** Without `--prune`, the digests that serve stay approved. Refusing such a restore was rejected, because it is the usual one.

**Cost.** The pool can have more approvals than the backup. `--prune` and a forced restore still revoke at once.

**Test.** `StoredObjectsTest.restoreChecksAnUnprovenVersionBesideOneThatServes`.

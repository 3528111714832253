# After a restore, a label named a version that had not loaded

**Found by** a model-run check of backups. Requests for `prod` were refused for the whole load, while the previous version was ready.

**Cause.** The model kept the backup's former digests of its labels, which described another rollout.

**Fix.** They are derived from the present model, unless the backup's rollout has halted or the serving version is revoked. A forced restore still copies them.

**Test.** `StoredObjectsTest.labelFollowsTheRolloutOfARestoredVersion`.

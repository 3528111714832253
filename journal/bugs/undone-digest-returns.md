# An undone digest serves again after a restart and three killed loads

Found by a model-run black-box test of rollouts. It answered 100 of 100 requests.

**Cause.** A new leader repeated every model's last rollout, with the undone version as its fallback.

**Fix.** Completion is replicated. A complete or returned-to version has no fallback. See [rollout records](../rollout-records.md).

**Test.** `RolloutRecordTest.undoneDigestDoesNotReturnWhenLoadsFailAfterARestart`.

# A forced restore replaced a healthy cluster with another cluster's backup

**Found by** a model-run black-box test of the operator's commands.

**Symptom.** The refusal of a wrong file advised `--accept-lost-revocations`. With that option the pool was lost, and the other cluster's token was valid.

**Cause.** `ForcedRestore` preferred the backup whenever the cluster ids differed, which is meant to repair a mistaken `bootstrap`.

**Fix.** A backup whose cluster no log or gateway holds is refused, with both ids, unless this cluster has no model, key or token.

**Cost.** A backup is tested in an empty cluster.

**Test.** `ForcedRestoreTest.backupOfAnotherClusterReplacesNoPool`.

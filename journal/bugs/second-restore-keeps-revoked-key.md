# Restoring the newest backup after an older one silently ignored its keys

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** The second forced restore succeeded without a warning, and a key that its file had revoked still worked.

**Cause.** The first restore had raised the older state's revision above the newer backup's.

**Fix.** A forced restore compares the histories. If the backup has changes that the cluster lacks, it warns that its credentials are not restored, and refuses while the cluster has one that the backup lacks. Taking the backup's credentials would revive those revoked since the first restore.

**Test.** `ForcedRestoreTest.newerBackupAfterAnOlderOneNamesTheCredentialsThatItRevoked`.

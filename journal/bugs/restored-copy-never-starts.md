# `up` failed after the restore of a backup with more gateways

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** With a backup of five gateways in a local cluster of two, the next `up` timed out and stopped every node.

**Cause.** Too few gateways ran to remove the others, and a worker is ready only with links from most of them. Even a forced removal never completed, because its fence did not count a survivor whose address had changed.

**Fix.** `up` forces the removal of the gateways that only the backup lists. Such a survivor counts after one lease. A restarted leader does not wait for those either.

**Tests.** `UpCommandTest.restoredBackupOfAClusterWithOtherGatewaysStarts`, `RollbackDetectorTest.gatewayThatOnlyABackupListsIsNotAwaited`.

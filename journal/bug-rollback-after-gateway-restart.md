# Lost changes went unnoticed once every gateway had restarted

**Found by** the project's own review. If a majority of the controllers returned with old disks after a power failure, revoked digests and keys served again without an error.

**Cause.** Only the gateways' memory held the evidence. Once that was fixed, a gateway that never had the lost change still got a lease until one that had it connected, and a forced restore took the running controllers' word.

**Fix.** `PolicyStore` writes the whole policy to the gateway's disk, and the gateway confirms a revision only afterwards. After a restart it shows that version in its hello, refuses anything that does not include it, and supplies it to a forced restore.

A leader gives no gateway a session until its history is verified (`RollbackDetector`). Any of these does that:

- A majority of the controllers has run since an earlier verification, a bootstrap or a forced restore. That flag is only in memory, so no old disk has it. Failovers and rolling restarts thus need no gateway.
- A majority of the gateways, each with its own state, knows nothing newer. Half of them had stored every acknowledged change.
- Every gateway has answered or was removed by force, so no evidence is left to wait for.

Asking the gateways at every election was rejected: the loss of one of two zones would stop all serving. A first version did just that during an upgrade, as a model-run black-box test found. So following a leader of 0.3.0, which gives leases unchecked, counts as a verification.

**Cost.** If a majority of the controllers restarts while half of the gateways are down, the others serve nothing until those return or are removed by force. The nodes cannot tell that from a rollback. An acknowledgement includes a synced write on the gateways. The restore after a rollback needs `--accept-lost-revocations` if the gateways have restarted.

**No fix is possible** if the old log lists no gateway, or every gateway that had the change has lost it too. The running nodes then see exactly what they would had the change never been made. P4 excludes a majority of old disks.

**Limit.** The admin API answers from an unverified log, so that an operator can inspect it and remove gateways. It acknowledges no change.

**Tests.** `RollbackTest`, `RollbackDetectorTest`, `RecoveryRuleTest`, `PolicyStoreTest`, `GatewayCoordinatorTest`.

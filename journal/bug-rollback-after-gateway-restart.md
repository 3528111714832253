# Lost changes went unnoticed once every gateway had restarted

**Found by** the project's own review. If a majority of the controllers returned with old disks after a power failure, revoked digests and keys served again without an error.

**Cause.** Only the gateways' memory held the evidence.

**Fix.** `PolicyStore` writes the whole policy to the gateway's disk, and the gateway confirms a revision only afterwards. After a restart it shows that version in its hello, refuses anything that does not include it, and supplies it to a forced restore. It does not apply it at the start, so a restart still lets it join another cluster.

**Cost.** An acknowledgement includes a synced write on the gateways. A gateway whose disk hangs confirms nothing. A failed write does not block confirmations, because a full disk would then block revocations. The restore after such a rollback needs `--accept-lost-revocations`, since restarted gateways cannot prove that nothing newer existed.

**Still open.** The rollback is noticed when the first gateway with the lost change connects. One that never had it serves the old policy until then (`RollbackTest`, expected to fail). Waiting for a majority of the gateways would prevent that, but would stop all serving after an ordinary restart while most gateways are down.

**Tests.** `RollbackTest`, `PolicyStoreTest`, `GatewayCoordinatorTest`.

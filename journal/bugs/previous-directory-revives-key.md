# A gateway that returned to its previous `--data-dir` served a revoked key

**Found by** a model-run black-box test of the controllers. One of two gateways was cut off. The other restarted with a spare directory, confirmed a revocation, and returned to its own directory while no controller ran. Both then accepted the revoked key, 210 times in 20 s.

**Cause.** The fence counted a process by its socket alone, while its registered directory still held an older, resumable policy.

**Fix.** A blocking set needs a voter that still has its registered directory (`Quorums.hasBlockingSet`), and a gateway resumes only once every voter has answered with its own state, so that this voter reveals the revocation. Not counting a new directory at all was rejected: with one of three gateways down, a second one's lost disk would block changes.

**Cost.** If one of two gateways loses its disk while the other is down and not yet removed, changes wait for that one or its forced removal. Without controllers, no gateway resumes beside one with an empty disk.

**Tests.** `GatewayMembershipTest.gatewayThatReturnsToItsPreviousDiskRevivesNothing`. The simulator's gateways now also return to previous directories.

# A registered gateway with its disk from a restored copy stopped the pool

**Status: fixed.** Found by a model-run black-box test of rollback detection.

**Symptom.** A gateway returned under its registered id and address, with a data directory from a restored copy of the cluster. The leader took that for proof of a rollback, and every gateway answered 503 until a forced restore.

**Cause.** One registered gateway with an unknown revision stopped the leader for the rest of its term.

**Fix.** A restore skips an epoch. A gateway whose epoch is at least two above the leader's is now treated like an unregistered node: it is refused, and a majority of the gateways overrules it. Had that epoch acknowledged anything with these gateways, half of them would show it, and a gateway that does so withdraws its earlier confirmation. Without such a majority the leader stops only while the gateway keeps calling, so emptying its directory ends that without a restore.

**What this gave up.** Suppose that the restore was a real recovery, that gateways A and B were removed from it by force, and that they and the old controllers return although the manual requires those to be stopped. A and B then overruled gateway C of the new cluster, and served a revoked key, as a model-run check of durability showed.

**Second fix.** A gateway of a real recovery still has its registered directory, and one from a copy has another. So C stops the old leader again. C may never call it, though, while A and B always call C. A gateway that hears an unlisted one hold a lease on an ancestor of its own fenced policy now replies with that policy. The receiver is then unlisted in its own policy, and shows the rollback to the old leader, also after a restart.

A and B still serve the old policy for one heartbeat, or for as long as they reach no gateway of the new cluster. No fix is possible for that, because they then see what they would after a power cut of the old cluster.

**Rejected.** A new cluster id for every restore that finds neither a log nor a gateway. After a real recovery, nodes that were only cut off would then be refused for good, and their gateways would keep serving the old policy.

**Tests.** `RollbackDetectorTest.registeredGatewayFromARestoredCopyStopsNoLeader`, the two tests after it, and `removedGatewaysOverruleNoGatewayOfARealRecovery`; `GatewayCoordinatorTest.removedGatewayThatServesAnEarlierPolicyOfThisHistoryGetsTheCurrentOne`.

# After a restore into an empty cluster, restarted gateways returned to the replaced cluster

**Found by** a model-run black-box test of the operator's tools: after a rolling restart, 5 of 5 gateways were listed as connected and answered 404.

**Cause.** A process stays in the cluster of its first policy. A peer that had not restarted yet was often faster than the leader, and the leader kept the session, because the hello had named no cluster.

**Fix.** A gateway without a policy ignores its peers while it has a leader, and for 2 s while it looks for one. The leader closes the session of a gateway that reports another cluster, so one that lost the race all the same is refused with the request to restart it.

**Cost.** While no controller answers, a restarted gateway catches up from its peers up to 2 s later.

**Test.** `GatewayCoordinatorTest.startingGatewayPrefersTheLeaderToPeersOfAReplacedCluster`.

# A drain evicted busy replicas while their gateway could not report

**Found by:** a model-run review of the planner, and then shown in virtual time.

**How it showed:** While no gateway reached the leader, a drain evicted all replicas of a busy model without a reserve at once.

**Cause:** `DemandRules.retireObsolete` took a reported demand of 0 for an idle model. Only `scaleIn` checked for silent gateways. Rollouts use the same rule.

**Fix:** While a gateway does not report, such a replica retires, and the planner loads one successor for it.

**Cost:** An idle model may get a needless load. Without room for the successor of its last replica, the drain waits until the gateway reports or its share is suspended.

**Test:** `MissingReportsTest.drainWhileNoGatewayReportsReplacesEachReplicaFirst`.

# After a stall, the planner fills the pool with replicas

**Found by:** runs with a starved gateway and with a stalled machine.

**How it showed:** Steady load caused 500 to 700 replica changes in 5 s. In virtual time, reports that were 2 s late raised 27 replicas to 36, and 20 s to all 100 workers.
That this was the cause in those runs is inferred.

**Cause:** `DemandEstimator` counted the requests of every report as arriving now.

**Fix:** A gateway's reports count toward the mean only for as much time as has passed. The backlog of a client is still a surge, because its requests do arrive at once.

**Test:** `PlannerDemandTest.reportsThatArriveTogetherAfterAStallAreNoSurge`.

# A bulk surge evicts the only replica of a standard model

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** A standard model with one request a second got no result for the rest of the surge.

**Cause:** `VictimSelector` compared only the weighted utilization of slots.

**Fix:** Demand takes no last elastic replica of a higher priority. A model's first replica may displace a further one of a lower priority.

**Test:** `PlannerDemandTest.bulkSurgeLeavesAStandardModelWithFewRequestsOneReplica`.

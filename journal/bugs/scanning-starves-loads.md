# With traffic on 10,000 models, a surge got no load

**How it showed:** With 400 workers and traffic on 10,000 models, 0 to 14 of 880 free positions were filled during an invoice surge.

**Cause:** A round started no load once 25 ms had passed since its start, and visiting the models took 50 to 90 ms.

**Fix:** Only the time in which workers are ranked for loads counts against a round. Rounds also [visit only active models](../placement-reconciler.md#cost-of-a-round).

**Test:** `PlannerDemandTest.surgeGetsLoadsAlthoughVisitingTheModelsTakesLongerThanARound`. On 0.4.0, its surge ends with 1 replica instead of 20 or more.

# The first request for a model that cannot load waited for its deadline

**Found by:** a model-run check of the promises.

**How it showed:** Requests for a model without a worker, a leader or a loadable artifact ended as `DEADLINE`.

**Cause:** The gateway did not know that no load would come.

**Fix:** None was needed now: the leader's list of blocked models ends waiting requests too. In virtual time, with a deadline of 10 s, the first request ends after 25 ms without a worker,
after 0.4 s of failed fetches, and after 1.8 s of failed loads. It still waits while a fetch or load hangs, or no leader runs. Those may end at any moment, so a refusal could fail a request that would get a result.

A request that has waited 0.1 s was admitted, and ends with 504 instead of 429. `PlacementTest` therefore accepts both for its first request. It requires the leader's cause in the
message, which a request that has reached its deadline lacks.

**Tests:** `ColdStartTest.firstRequestEndsOnceTheFailureIsKnown`, `modelWithoutCapacityIsRefusedUntilAWorkerJoins`.

# A drain never ends while the worker holds a busy model's last elastic replica

**Found by:** a model-run black-box test of the core.

**How it showed:** In a full pool of two workers, `drain` timed out after 40 s.

**Cause:** `DemandRules` kept the last replica until a successor served, and none fitted.

**Fix:** It is evicted once the search for a successor has found no capacity for 5 s.

**Cost:** In a full pool, a drain can stop a model that has no reserve.

**Test:** `RepackingTest.drainOfAFullPoolEvictsABusyModelWithoutAReserve`.

# A planned reserve misses its p99 with batched arrivals

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, batches of 10 at 300 requests/s have a p99 of 173 ms on a reserve that was planned for 60
ms.

**Cause:** `ReserveSizer` assumes Poisson arrivals. A profile says nothing about arrivals, large tensors or CPU contention.

**Fix:** Open, and not tried: `plan` would need these as further inputs.

**Test:** `PlannedReserveTest.plannedReserveHoldsItsBudgetForBatchedArrivals` is expected to fail. Large tensors and CPU
contention have no test.

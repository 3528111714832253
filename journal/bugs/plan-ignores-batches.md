# A planned reserve misses its p99 with batched arrivals

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, batches of 10 at 300 requests/s have a p99 of 173 ms on a reserve that was planned for 60
ms.

**Cause:** `ReserveSizer` assumes Poisson arrivals. A profile says nothing about arrivals, large tensors or CPU contention.

**Fix:** `plan --batch-size` sizes the reserve as if a batch were one request that takes a group of slots. No default can replace it: single and batched
requests have the same rate and profile, and need different reserves. The same holds for the transfer of large tensors and for CPU contention,
which are `--round-trip` and `--max-utilization`.

**Test:** `PlannedReserveTest.plannedReserveHoldsItsBudgetForBatchedArrivals`.

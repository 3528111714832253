# A pool that is full of busy models lets requests wait for loads

**How it shows.** In virtual time, 16 models with 3 requests/s each share 8 replica positions, with loads of 1 s and a deadline of 5 s. In five seeds, 9.5 to 11.7% of the
requests ended as `DEADLINE`, and half of those after more than 0.5 s. Under the earlier rule for evictions, no request failed that late.

**Cause.** A request waits to see whether another model's replica pauses and can be evicted. [Cold starts](../cold-starts.md#victims) has that rule and what it gains.
One that has waited for more than two report intervals gets a fallback instead of a refusal (`Call.onLoadBlocked`).

**Fix.** Open.

**Test.** `OnDemandLoadTest.poolThatIsFullOfBusyModelsRefusesWhatItCannotLoad` is expected to fail.

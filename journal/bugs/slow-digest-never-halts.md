# A digest that misses every deadline rolls out to `complete`

Found by a model-run black-box test of rollouts. With 400 ms of compute against a deadline of 180 ms, 0 of 250 requests then got a result.

**Cause.** A timeout counted only after a progress probe. None was sent before the deadline, and none at all with `--hedging false`.

**Fix.** The worker reports how long a stopped attempt ran, and that counts the timeout. A version with attempts and no result is never proven. An attempt on an unproven version is hedged at half of its deadline. See [rollout records](../rollout-records.md).

**Cost.** Requests that need over half of their deadline on an unproven version may run twice.

**Test.** `RolloutOutcomeTest.badDigestHaltsAndEveryRequestGetsATimelyResult`, `badDigestHaltsWithoutHedgesAReserveOrManyRequests`.

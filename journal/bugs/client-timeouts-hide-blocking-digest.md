# A digest that blocks on most inputs completes if clients time out before the deadline

**Found by:** a model-run black-box test of rollouts.

**How it showed:** With a deadline of 10 s and clients that gave up after 2 s, such a digest completed with 0 failures. Then 21 of 200 requests got a result.

**Cause:** The attempt was cancelled with its caller, so it never reached the deadline at which it would have counted.

**Fix:** An attempt on a rollout's version that has taken over twice the upper bound of the model's service time runs on after a cancellation.
Counting the cancellation itself would halt a version that is slower, but timely, wherever clients hedge.

**Cost:** During a rollout, such an attempt holds its slot until its result or its deadline.

**Test:** `RolloutOutcomeTest.clientsThatCancelBeforeTheDeadlineHideNoBlockedRequest`.

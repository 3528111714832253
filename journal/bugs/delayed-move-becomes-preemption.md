# A delayed move became a preemption

Found by a model-run black-box test of placement.

**Symptom.** An accepted change preempted another model's only replica although a move fitted, and about 30 of 150 requests failed (2 of 2 runs with a full load budget, otherwise 1 of 18). 0.3.0 does not preempt.

**Cause.** While the move waits for the load budget, the reserve rules take slots that its plan needs.

**Fix.** The steps of a waiting move are booked in the [target layout](../placement-reconciler.md), on which all other planning runs.

**Test.** `PendingStepsTest.moveThatWaitsForTheLoadBudgetKeepsItsDestination`. On 0.4.0 it shows the cause, not the preemption: the critical model takes the destination of the move 20 times.

# A race in the slot scheduler left every slot busy

Found by a model-run black-box test of workers: without a fault, a ready worker answered every request with `WORKER_LOST`.

**Cause.** `submitAttempt` looked for a slot twice. Between the two reads of the clock an occupant could pass 50 ms and become preemptible, so a new attempt passed its replica's suspended ones. The process had no thread for it, and the exception left the slot occupied.

**Fix.** A new attempt never starts while its replica has a waiting one for that slot. `GuardedExecutor` turns any exception of an executor into a failure of its replica, which frees the slots. The scheduler's other reads of the clock always take the next waiting attempt.

**Test.** `PreemptionTest`: `newAttemptNeverPassesSuspendedOnesWhenTheClockAdvancesBetweenReads`, `exceptionOfAnExecutorFailsItsReplicaAndFreesTheSlot`.

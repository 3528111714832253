# Cancelled bulk requests took a standard model's reserved CPU time

Found by a model-run black-box test of workers: after six abandoned ONNX operators, 41% of the reserved requests missed.

**Cause.** `SCHED_IDLE` ignores nice values, so detached threads ranked with the shared slots.

**Fix.** They are bound to idle slots, else to their own replica's, else the process is stopped.

**Cost.** On a worker without an idle slot they keep their memory for longer.

**Test.** `ContainmentTest.operatorThatCannotBeStoppedLosesItsSlotAndItsRetriesFailAtOnce`.

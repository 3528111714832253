# A drain during a move took another model's reserve

Found by a model-run black-box test of placement.

**Symptom.** A drain was accepted while a move made room for a new critical reserve. Another model lost its only pinned replica, and refused every request 15 s later (2 of 2 runs).

**Cause.** `DrainCheck` skips reserves that a running plan is completing.

**Fix.** A drain is checked on the [target layout](../placement-reconciler.md), which has the pending steps, and for every reserve that fits now.

**Tests.** `PendingStepsTest.drainDuringAMoveIsRefusedOrKeepsEveryReserve`. `PreemptionCheckTest` has the status samples that 0.4.0 gave.

# A leader with a negative clock never searched for moves

**Found by:** the simulator, in seed 28,204 of 14,000 from 20,000, before any release had the bug.

**How it showed:** A reserve that needed one move stayed incomplete.

**Cause:** The reconciler waits between two searches, and took 0 as the time of the last one. `System.nanoTime` may be negative, and that time then lay in the future.

**Fix:** The time starts as that of the leader's election.

**Test:** `PendingStepsTest.leaderWhoseClockIsNegativeMovesReplicas`.

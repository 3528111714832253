# The waits of a program's short-lived threads counted as its cost

**Found by:** Reading the code that samples a program's threads.

**How it showed:** A program that works in threads or children of under 100 ms would report almost no wait for a CPU in a shortage. That was not reproduced on real processes.

**Cause:** The worker reads each living thread's `schedstat` every 100 ms. What a thread did after its last sample counted as blocked time.

**Fix:** The CPU time of the process tree includes the threads and children that have exited, so their CPU time is the part that no sample explains. `/proc` has no such total of the waits.
They are estimated from the ratio of wait to CPU time among the threads that were sampled in the same interval. The estimate is too low if those have hardly run.

**Test:** `ProgramMeterTest.threadsThatHaveExitedAreAssumedToHaveWaitedLikeTheSampledOnes`.

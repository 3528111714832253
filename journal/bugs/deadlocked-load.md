# A deadlocked load outlasted `--load-timeout`

Found by a review, and shown by a model-run black-box test: no failure after 60 s with a timeout of 5 s.

**Cause.** Any thread's wait for a CPU stopped the timeout.

**Fix.** Waits extend it to at most four times.

**Cost.** A healthy load that is starved for that long, by default 20 minutes, fails.

**Test.** `ProgressClockTest.starvedThreadExtendsABoundedTimeoutOnlyByItsFactor`. A test with a real starved process also passed without the fix, and was removed.

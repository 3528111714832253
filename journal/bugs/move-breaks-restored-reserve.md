# A move breaks a reserve that it has just made whole

**Found by:** the simulator, in three of about 40,000 seeds.

**How it showed:** A model with one of two pinned replicas got a second, and then lost the first.

**Cause:** A move keeps what the reserve had when the move was planned.

**Fix:** A release also keeps a reserve that has become whole since. Otherwise the plan is dropped.

**Test:** `StepExecutorTest` has the state that the seeds reached. They replay those runs only on 0.4.0.

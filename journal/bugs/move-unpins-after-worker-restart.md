# After a worker's restart, the planner unpinned a replica that a reserve needed

**Found by:** the simulator, in one seed of over 250,000: `modelpool simulate --replay --first-seed 3010674`.

**How it showed:** During a drain and a rollout, a worker with one of a non-critical model's two pinned replicas got SIGTERM and restarted at once. The planner
loaded a replica on a third worker, and 0.6 s later unpinned the one that had survived. The critical reserve was whole, so P6 allows no such step.

**Cause:** The move was planned while the worker terminated, so it had to keep only one replica. The check that
[a restored reserve stays whole](move-breaks-restored-reserve.md) took replicas and slots together. Here the replicas were whole, and the slots were to follow in a later step.

**Fix:** A release also keeps a replica count that has become whole. Otherwise the plan is dropped, and made again from the new layout.

**Tests:** `StepExecutorTest` has the state that the seed reached, and `PendingStepsTest.restartOfATerminatingWorkerDuringADrainUnpinsNoSurvivingReplica` its faults. The seed itself replays that run only on 0.4.0.

# After a worker's restart, the planner unpinned a replica that a reserve needed

**Found by:** the simulator, in one seed of over 250,000: `modelpool simulate --replay --first-seed 3010674`.

**How it showed:** During a drain and a rollout, a worker with one of a non-critical model's two pinned replicas got SIGTERM and restarted at once. The planner
loaded a replica on a third worker, and 0.6 s later unpinned the one that had survived. The critical reserve was whole, so P6 allows no such step.

**Cause:** Not established. The trace suggests a move that was planned while the worker terminated, and that went on after its replica was lost.

**Fix:** Open, and not attempted.

**Test:** `SimulationTest.restartOfAWorkerUnpinsNoReplicaOnAnother`, expected to fail.

# A change of `memory` stays `blocked` although the workers have room

Documented as a limit, and shown by a model-run black-box test of rollouts. With a pinned replica on every worker, the change was acknowledged and never applied.

**Cause.** A worker identified a replica by model and digest, so a successor could not load beside its predecessor.

**Fix.** Dispatches, probes, evictions and failures name the runtime and memory too. A worker says in its `WorkerSpec` that it distinguishes them.

**Cost.** About 20 bytes per dispatch. Workers of 0.3.0 keep the limit until they are upgraded.

**Test.** `RolloutSafetyTest.changeOfMemoryReplacesEveryReplica` with a reserve on all eight workers.

# A worker with a stalled disk keeps getting cold starts

Found by a model-run test of residency with a frozen file system. Open. One of two workers got a new cold start every 16 s, and each of those requests ended as `DEADLINE`, although the other worker could have loaded the model.

**Cause.** Nothing loads on that worker, so it stays the emptiest. `WorkerState.backoffsByModel` remembers failed loads for each model apart, `OverdueLoads` covers only pinned replicas, and `ImpairmentTracker` does not count failed loads.

**Not fixed.** No attempt was made. The planner could keep a failure score for each worker.

**Test.** `UndetectedFaultTest.coldStartsAvoidAWorkerWhoseDiskHasStalled`, expected to fail.

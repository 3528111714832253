# Tests that detect less than they did at 9a557c62

A model-run review read the diffs of the fault tests and checkers; it ran nothing. The rewritten checks of `benchmarks/promises/checks.py` are equivalent, and the wait in
`AdminCommandsTest` loses no assertion. These changes are weaker, and none has been repaired yet.

| Test | No longer detects | Repair |
|---|---|---|
| `benchmarks/promises/run.py --short`, which CI runs | Faults of a gateway that is isolated across a revocation, and random overlapping faults. The full run keeps both. `--random-seconds` is ignored | Restore both phases beside the outage |
| `change_pool` in `benchmarks/promises/cluster.py` | A wrong, transient 409 while half of the workers have a fault | Repeat only after the capacity error |
| `BatchSchedulingTest.batchGrowsOnlyWhileItFitsEveryDeadline` | A batch that ignores the time that a request has been queued | Add a request that has been queued for more than half of its deadline |
| The competing processes of a scenario, since 20d90cf0 | Failures under heavy contention on every CPU of a large host. Earlier results are not comparable | Add the earlier set-up with a deadline that fits it |
| The process counts of `RoutingFaultsTest` and `WorkerFaultsTest` | A leaked child that maps no artifact, and surplus spare processes | Count the spare processes too |

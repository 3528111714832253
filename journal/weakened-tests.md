# Tests that detect less than they did at 9a557c62

A model-run review read the diffs of the fault tests and checkers; it ran nothing. The rewritten checks of `benchmarks/promises/checks.py` are equivalent, and the wait in
`AdminCommandsTest` loses no assertion. These changes were weaker, and have been repaired.

| Test | No longer detects | Repair |
|---|---|---|
| `benchmarks/promises/run.py --short`, which CI runs | Faults of a gateway that is isolated across a revocation, and random overlapping faults. The full run keeps both. `--random-seconds` is ignored | Both phases are back, with 15 s of random faults. CI runs them beside the modules' tests, so they add no time |
| `change_pool` in `benchmarks/promises/cluster.py` | A wrong, transient 409 while half of the workers have a fault | It repeats only after an error that names the model's reserve |
| `BatchSchedulingTest.batchGrowsOnlyWhileItFitsEveryDeadline` | A batch that ignores the time that a request has been queued | `batchFitsWhatIsLeftOfADeadlineAfterALongWait`, which fails if the limit ignores the wait |
| The competing processes of a scenario, since 20d90cf0 | Failures under heavy contention on every CPU of a large host. Earlier results are not comparable | `competition_on_every_cpu` is the earlier set-up, and `cpu-quarter-every-cpu` has a deadline that fits it |
| The process counts of `RoutingFaultsTest` and `WorkerFaultsTest` | A leaked child that maps no artifact, and surplus spare processes | A worker may have one child that maps no artifact; the tests' artifacts are large enough to be mapped. One leaked child still passes while the worker has no spare; waiting for the spare would depend on idle CPU time |

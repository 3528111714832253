# One crashing input killed most of a reserve

Found by a model-run black-box test of workers: `INT64_MIN / -1` in an ONNX `Div` killed up to four of six critical replicas and was never
quarantined; through two gateways it killed seven. A review added that an input which ran beside it twice was quarantined with it.

**Cause.** The JVM wrote its crash report for 300 ms, in which the gateway hedged. Crashes counted only within one call, not for cancelled
attempts, and in one gateway.

**Fix.** Model processes write no crash report. The worker tells every gateway the cause of a crash and the checksums of all inputs in the
process. `InputQuarantine` attributes a crash to the input that was in more crashes than the others. One fatal signal with a single input
quarantines it; other crashes need two. A kill from outside counts only if one request meets two, because otherwise killing two processes would
quarantine a frequent input.

The first case, with a deadline of 5 s, still lost two of four replicas in 3 of 3 runs. `strace` showed the exit 5 ms after the request had reached the process.
In a log of class loads, the hedge began 28 ms after the dispatch, and the report reached the gateway after 53 ms: the code for a crash always runs for the first time.
So a critical request's hedge now waits for an eighth of its slack beyond 250 ms and three service times, at most 250 ms. The replica is still ejected at once, and an
attempt that waits for a slot is still hedged at once. Warming up that code was not built, because it cannot help a worker that waits for a CPU.

**No fix is possible** for two remainders.

- A critical request with little slack, or on a very busy worker, can be hedged before its first crash is known. Until a replica crashes, the gateway and the worker see the same as for a replica that
  is merely stalled: no result and no progress. That one needs the hedge to meet its deadline; this one needs none. The worker reads the exit status
  from `/proc` at each probe, which shortens that time, but a process that waits for a CPU between its fault and its exit still outlasts it. So on busy
  CPUs one input sometimes crashes more: 2 or 3 of four replicas in 4 of 10 trials, against 1 in all 10 with `--hedging false`.
  On saturated CPUs, a black-box test lost all four in 2 of 7 trials. The argument covers only the first hedge, so a request is now not repeated once
  two replicas, and half of all, have accepted it and answered no probe since (`inputWhoseCrashesAreReportedLateKillsAtMostHalfOfTheReplicas`). An attempt
  without a start notice does not count, because its worker may be paused. `inputThatIsHedgedBeforeItsCrashKillsOneReplica` is expected to fail.
  With six workers on two CPUs that other work saturated, one of three black-box runs at bc9e9c5a still lost five replicas; the others lost one and two. That was not traced.
- A fatal signal that the input has not caused, such as a sporadic `SIGSEGV`, quarantines that input for a minute. Only a second execution can
  distinguish it from one that the input causes, and that execution then crashes a second replica. The caller gets `MODEL_FAILED` with the fallback.

**Cost.** A critical request on a paused worker is hedged later: by up to 94 ms with a timeout of 1 s, and 250 ms from about 2.3 s. Up to 250 ms, nothing changes.
A request that is alone in a process that raises a fatal signal is not retried, even if the input was not the cause.
`--model-java-options=-XX:-SuppressFatalErrorMessage` restores the report. Workers of 0.3.0 report no inputs, so their crashes quarantine nothing.

**Tests.** `PoisonRequestTest`: `crashesCountAcrossGatewaysAndAfterTheDeadline`, `inputThatRanBesideACrashingOneIsNotQuarantined`,
`inputWithSlackIsNotHedgedBeforeItsCrashIsReported`, `hedgeWaitsOnlyForASmallPartOfTheCallersTimeout`.

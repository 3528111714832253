# A replica that fails every request is never restarted

Left open by [an earlier fix](broken-program-never-replaced.md), and listed by a model-run reading of the journal. A replica that reports itself ready and fails every request is kept. If no other worker can hold the model, it has no results until that process ends.

**Cause.** The worker cannot tell such a replica from one that gets only bad inputs. The gateways eject it, and the leader loads another, but only on another worker. The first draft of the test had two workers and passed: the second replica was ready 3 s after the first ejection.

**Not fixed.** No attempt was made. A restart after failures alone would let one caller's bad inputs restart a healthy replica.

**Test.** `UndetectedFaultTest.replicaThatFailsEveryRequestIsRestartedOnTheOnlyWorker`, expected to fail.

# Tests of real processes on a busy machine

## Problem

CI runs once, and failed in `BatchingTest.changesApplyToARunningProgram`: one of six replies had no outputs, and the failure did not say why.

The reply was a refusal with `BUSY`. A replica queues two requests for each batch that it can run, and more only if it expects to start them within 250 ms. That estimate begins
with the time of the warm-up. Six requests therefore fit only if the warm-up had taken at most about 50 ms. With a sleep of 60 ms in the program's warm-up, the test failed in 2 of 2 runs.
The worker was right: a gateway keeps such a request and sends it again. `WorkerFixture` did that only after a split, and now does it for every `BUSY`. `Reply.requireOutput` prints any other reply.

## Other assumptions that were removed

The suites of `worker`, `controller`, `artifact`, `transport`, `runtime` and `launcher` ran side by side on five CPUs, with and without pauses by `SIGSTOP`, and were read for assumptions about time.

| Assumption | Replacement |
|---|---|
| A request reaches its program within a timeout of 200 or 500 ms | The test waits for the program's child, and then cancels. One test keeps the expiry, and holds wherever the request is |
| After 500 ms, an ONNX request is in its multiplication, and not in the page faults before it | The test waits for the resident memory or the page faults of the product |
| A thread with `SCHED_IDLE` gets 10 s of one CPU within a minute (failed in 2 of 2 runs) | The test ends that policy after the starvation |
| The test's thread reads a state before a request of 0.2 to 2.5 s ends | It sends and reads in one turn of the worker's loop |
| The program's monitor samples within a `sleep` of 0.3 to 0.6 s | The test waits for its ticks, or for the affinity |
| No sample of `ProgramMeter` falls between the exit of a spinning child and the reply (failed in 1 of 4 runs) | The child outlives the request |
| No thread exits while `/proc` is read, and `/proc/net/tcp` lists a socket once | Both are tolerated |
| Four changes reach 4,000 workers before the planner starts, 4 s into the term (failed in 2 of 4 runs) | The test's workers also read the excerpt in an assignment |
| The loop of `StandbyLinksTest` never stalls for its heartbeat period of 0.5 s (failed in 1 of 50 runs with stalls of up to 0.8 s) | A period of 2.5 s; the product has 10 s |
| A released ephemeral port is still free later | `TestPorts` |
| An `fsync` takes less than an election timeout, while other suites write | The controllers' tests keep their files in memory (`MemoryTempDirFactory`) |

`SharedProcessTest.revokedModelsLongOperatorLeavesTheOthersTheirSlots` revoked its model before the operators had started. It now waits for both, and asserts that they still run after the other model's reply.

The reading also found two bugs of the product: [exit-reported-as-disconnection](bugs/exit-reported-as-disconnection.md) and [arrival-time-too-early](bugs/arrival-time-too-early.md).

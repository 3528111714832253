# One request of a batch or sequence can make another fail

Found by a model-run fault test of batching. All five cases are open, and no fix was attempted. The causes come from reading the code.

| How it showed | Cause |
|---|---|
| 33 concurrent requests with results of 36 MB grew a shared process to 1,207 MiB, and it was killed with all of its models | After a joined run has failed, its members run alone, but `ModelChannel` keeps every reply until the batch ends. The worker then collects all of them beyond its direct memory |
| 33 of 160 requests that fit `memory` alone got `MODEL_FAILED` | The same kept replies. The one retry joins a batch again |
| With `--hedging false`, one hanging request gave 24 of 30 requests `DEADLINE` | Only a probe detects a batch's overrun, and `Attempt` schedules none without hedging |
| A valid input was refused as having "crashed a replica" | It was in two batches that two other inputs crashed, and `InputQuarantine` blames the input with the most crashes |
| A finished Python request got `DEADLINE` | Its sequence was split while it waited for an interpreter. `PythonSequence` still sent all requests, and waited for one that hung |

**Test.** `HangingBatchMemberTest`, expected to fail, shows the third case. The others have none.

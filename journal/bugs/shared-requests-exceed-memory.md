# The requests of a shared process could exhaust the worker's memory

**How it showed.** From reading the code. A shared process holds up to four requests for each slot, each may take 320 MiB, and the worker had reserved
memory for one. In a container, the kernel would then kill every replica at once.

**Cause.** A shared replica is charged only its session, because few of thousands run at any time, and nothing was charged for those that run.

**Fix.** Twice a second, the worker divides its free memory by 320 MiB, and its shared ONNX processes start no request beyond that number. Each may always hold one.

| Option | Verdict |
|---|---|
| Charge 320 MiB for each slot to `--memory` | Rejected. A worker with 8 slots and 3 GiB would lose five sixths of its replicas, for requests that mostly take kilobytes |
| Count the memory that no replica may need, instead of the free memory | Rejected. A full worker has none, and would run one request at a time on an almost empty machine |
| Fail a request when the requests together exceed a budget | Rejected. A valid request would fail because of other models' |

**Open.** The free memory can still be exhausted if replicas with their own processes grow at the same time, if the processes of both priorities
start requests between two samples, or if several requests of a shared model use a `memory` above 256 MiB.

**Test.** `SharedProcessTest.requestsRunOneAtATimeIfTheFreeMemoryFitsOnlyOne`.

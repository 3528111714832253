# Without `CAP_SYS_NICE`, a model that became critical kept its low priority

Recorded by the project.

**Cause.** The kernel does not let such a worker raise a priority, and nothing started a new process.

**Fix.** The worker tries at its start whether it can. If not, `ReloadableInstance` loads a second process beside the first, gives it the new requests, and stops the first once it has answered its own. The replica stays ready. The second process counts towards `--memory` and `--max-models`, and yields to a replica that the leader assigns. A failed reload is repeated after 30 s.

A model-run black-box test found that the trial at first took a worker which starts with a nice value above 1 for a privileged one.

Rejected: reporting the replica as failed. All workers learn the priority at once, so the model would have no replica for one load time.

**Still open.** A worker without room for the second process keeps the first until it has room. The leader would have to evict another replica for it.

**No fix is possible** in a worker for a CPU quota without a cpuset: the kernel throttles the whole cgroup, whatever the priorities in it.

**Cost.** One more load for each replica, on the shared slots.

**Tests.** `PromotionTest`, whose `modelGetsItsPriorityOnAFullWorker` is expected to fail, and `CpuIsolationTest`.

# A replica can exceed its `memory`

Recorded by the project.

**Cause.** `RLIMIT_DATA` counts only one process's private mappings, a program's tree is sampled every 100 ms, and the allowance for inputs never shrank.

**Partial fix.** The allowance of every runtime ends within 2 s of its inputs (`InputAllowance`). A replica keeps as much as its processes have grown meanwhile, because a limit below what an allocator has kept would fail the next small request. Once a second, a program's sum also gets the `memfd` files and deleted files of `/dev/shm` that it has open (`MemoryFiles`).

**Still open.** A program can exceed the limit between two samples, or with files in memory that it has closed. `/proc` does not show who has allocated those. Only a cgroup charges each page to the process that caused it, and the worker of the Kubernetes manifest can create none. Using one where it is delegated was not attempted.

**Tests.** `allowanceForInputsEndsWithThem` in `ContainmentTest` and `ProgramResourcesTest`, and the latter's `allowanceStillCoversWhatTheProgramHasRetained` and `memoryInUnmappedFilesCountsTowardsTheLimit`; `memoryInClosedFilesCountsTowardsTheLimit` is expected to fail.

# A replica can exceed its `memory`

Recorded by the project.

**Cause.** `RLIMIT_DATA` counts only one process's private mappings, a program's tree is sampled every 100 ms, and the allowance for inputs never shrank.

**Partial fix.** A program's allowance ends 1 to 2 s after its inputs (`InputAllowance`). It keeps as much as its processes have grown meanwhile, because a limit below what an allocator has kept would fail the next small request.

**Still open.** The allowance of an ONNX or synthetic replica stays. A program can exceed the limit between two samples, or with files in memory that it does not map. Only a cgroup charges those pages to the process that caused them, and the worker of the Kubernetes manifest can create none. Using one where it is delegated was not attempted.

**Tests.** `ProgramResourcesTest`: `allowanceForInputsEndsWithThem` and `allowanceStillCoversWhatTheProgramHasRetained`; `memoryInUnmappedFilesCountsTowardsTheLimit` is expected to fail.

# A replica can exceed its `memory`

Recorded by the project.

**Cause.** Without a cgroup, resident memory can only be [sampled](../memory-limit.md), and `/proc` does not show who has allocated a file in memory.

**Partial fix.** The period of the samples follows the room that is left, instead of being 100 ms. The allowance for inputs ends with them, except as far as a program has grown. `MemoryFiles` counts `memfd` files and deleted files of `/dev/shm` that a program has open, or has mapped and closed, and its `HOME` on tmpfs.

**Still open.**

- A replica can exceed the limit between two samples. Three ONNX requests that allocated at once on three busy CPUs exceeded it by at most 143 MiB. An idle program that wakes is sampled within 100 ms.
- Named files in `/dev/shm` count only as far as they are mapped and touched.
- Files that are mapped and closed count in full only for a worker with `CAP_CHECKPOINT_RESTORE` or `CAP_SYS_ADMIN`, which `map_files` needs.

Only a cgroup charges each page to the process that caused it, and the worker of the Kubernetes manifest can create none.

**Tests.** `allowanceForInputsEndsWithThem` in `ContainmentTest` and `ProgramResourcesTest`, and the latter's `allowanceStillCoversWhatTheProgramHasRetained`, `programIsKilledLongBeforeItHasTouchedAllItsPages`, `backgroundProcessIsLimitedBetweenRequests`, `memoryInUnmappedFilesCountsTowardsTheLimit` and `memoryInClosedFilesCountsTowardsTheLimit`; `memoryInFilesThatNoProcessHoldsCountsTowardsTheLimit` is expected to fail.

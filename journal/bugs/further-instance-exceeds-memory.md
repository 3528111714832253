# A further Triton Python instance ended its replica

Found by a model-run retest of the adapter before its release: with an `initialize` that briefly used 153 MiB, three replicas ended in 30 s.

**Cause.** The number of interpreters followed from their size after the load. Any request that waited for another model also lifted that limit.

**Fix.** The temporary memory of the first load is reserved for each load in progress. The limit is lifted, for one start at a time, only while every interpreter waits for another model.

**Cost.** Such a model runs fewer requests at once. The memory of subprocesses that end during the load is not counted.

**Test.** `TritonRuntimeTest.noInstanceStartsIfItsInitializationWouldExceedTheMemory`.

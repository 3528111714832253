# A worker that computes slowly keeps its pinned replicas

**How it shows.** In virtual time, a worker that has been 50 times slower for 30 s still holds its part of the reserves. Routing avoids it, and its models get elastic replicas elsewhere, which can be evicted.

**Cause.** The leader [judges workers](../impaired-workers.md#what-is-left) by stalled probes and failed requests. A slow worker has neither, and looks like an overloaded one, where a move would add load.

**Fix.** Open.

**Test.** `ImpairedWorkerTest.workerThatComputesSlowlyLosesItsPinnedReplicas` is expected to fail.

# A change of `memory` kills the running requests of unpinned replicas

Found by a model-run black-box test of the core. 6 of 49 requests got `MODEL_FAILED: the replica was loaded again`.

**Cause.** The successor took the draining replica's key on the worker, which stopped its process at once.

**Fix.** Replicas are [keyed by version](memory-rollout-blocked.md), so the old one drains. A replica that is loaded again refuses its attempts, which the gateway repeats; the test passes with that alone.

**Test.** `RolloutOutcomeTest.changeOfMemoryFailsNoRunningRequest`.

# A Python environment is not prefetched

**How it shows.** A worker that has prefetched a model still fetches and unpacks its environment for the first replica, which takes [about 20 s with PyTorch](../environments.md#load-time).

**Cause.** The planner knows only the digests of the models' artifacts. The worker's `EnvironmentCache` fetches an environment when a replica needs it, and keeps the unpacked files outside `--cache-size`.

**Fix.** Open.

**Test.** `PrefetchTest.environmentIsPrefetchedWithItsModel` is expected to fail.

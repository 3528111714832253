# Unused artifacts on a full disk kept an environment from being unpacked

**Found by** a model-run check of residency on real processes.

**Symptom.** A critical model with an environment never loaded, while 315 MiB of unused artifacts stayed.

**Cause.** Only a model's own archive asked the cache for space.

**Fix.** A failed unpacking measures the environment, and frees that much through the same path. That path now also deletes unused environments. The next attempt then fits.

**Test.** `EnvironmentCacheTest.fullDiskNamesTheSpaceThatTheEnvironmentNeeds`.

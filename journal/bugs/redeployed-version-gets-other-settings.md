# `deploy` of an earlier version gave it the active version's environment and batching

**Found by:** a model-run retest of the version fixes on real processes.

**How it showed:** A repacked copy of version 1 served with the settings of version 2, and 108 of 120 results differed from those of version 1.

**Cause:** The command inherited the environment before it knew the digest. Repacking for that environment made a new digest, which inherited every other setting.

**Fix:** Without `--environment`, approved files keep their environment. The exceptions are the digest that has just halted, and files that are also approved with the inherited environment.

**Test:** `VersionChangeTest.approvedFilesKeepTheirEnvironmentUnlessRepackedOrHalted`.

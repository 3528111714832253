# A halted `deploy --memory` made the previous version fail

**Found by:** a model-run test of residency on real processes.

**How it showed:** The stable version of a small ONNX model was loaded again with 0.5 + 64 MiB, and every request failed.

**Cause:** The worker combined the stable version's bytes with the entry's `memory_derived`, so the limit lost the working memory.

**Fix:** The worker applies the whole definition of the replica's version. See [whole versions](../whole-versions.md).

**Test:** `VersionPropertyTest` and `VersionMigrationTest`.

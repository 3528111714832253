# After `set reserve`, an undo changed nothing

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** After `set reserve` on a small ONNX model, `rollout undo` printed "No changes", and the bad version answered 20 of 20 requests.

**Cause:** The reserve changed the derived memory, which counted as a new version. The undo's target was the same digest with its former memory, which no pool file can express.

**Fix:** Versions that differ only in derived memory are one. A record of 0.5.0 that has both is read as if it had one. See [whole versions](../whole-versions.md).

**Test:** `VersionPropertyTest` and `VersionMigrationTest`.

# `set reserve` ended a halt

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** `set reserve` on an idle small ONNX model promoted its halted version, which then rejected 50 of 100 requests.

**Cause:** The changed derived memory started a rollout, and the failed version was not recognized in it.

**Fix:** `DefinitionChanges.resizeActiveVersion` changes the size in the record, and keeps every stage and verdict. See [whole versions](../whole-versions.md).

**Test:** `VersionPropertyTest`.

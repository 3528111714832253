# `apply --prune` of a file with only `tenants` removed every model

**Found by** reading, during a model-run check of the operator's tools on 0.5.0.

**Cause.** A file may omit `models` for a merge, and that parsed as an empty list.

**Fix.** The command and the leader refuse `prune` for such a file. `models: []` still removes every model.

**Test.** `StoredObjectsTest.pruneOfAFileWithOnlyTenantsRemovesNoModel`.

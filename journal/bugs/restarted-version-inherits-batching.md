# An earlier version returned with another version's `batching`

**Found by:** a code review of the stored definitions.

**How it showed:** After an undo and a change of `batching`, `rollout start` of the undone digest kept that `batching`, although its rows may depend on each other.
An undo to a version from release 0.5.0 did the same.

**Cause:** Only the versions in the rollout record had a definition, and a missing definition meant the settings of the entry.

**Fix:** Every approved digest [keeps its definition](../whole-versions.md#digests-that-have-left-the-record), and one without a definition has no batching.

**Cost:** Inactive versions from 0.5.0 lose `batching` until an operator sets it again. That includes the stable version of a rollout that is halted or under way at the upgrade.
A model with `batching` stores up to eight more definitions of about 95 bytes, and each other approved digest that has run takes about 25 bytes.

**Tests:** `DigestDefinitionsTest`, `VersionMigrationTest`, `AdminCommandsTest.undoneVersionStartsAgainWithoutTheBatchingOfAnother`.

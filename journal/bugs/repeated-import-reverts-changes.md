# A repeated `import` reverted an undo

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** Importing a repository again to add one model activated the rejected version of another, and turned its batching off. A version that `version_policy` had dropped, and a removed `EXECUTION_ENV_PATH`, stayed.

**Cause:** `import` always set the active digest and the batch size, and never cleared the canary or the environment. Nothing recorded what it had set.

**Fix:** The pool stores an `import_record` beside the entry, and the command applies only the differences from it. See [whole versions](../whole-versions.md).

**Cost:** The first import after the upgrade has no record. It keeps an undo if the labels show that the version was imported, but sets batching from the repository once more.

**Test:** `VersionChangeTest`.

# The first `import` after an upgrade reverted a deployment

**Found by:** a code review.

**How it showed:** A version that an operator had deployed under 0.5.0 would have been replaced by the repository's unchanged, lower version.

**Cause:** Without a record, the repository's version counted as imported only if its number was the model's highest.

**Fix:** It counts as imported if its label exists. If the label names another digest, because this release packs the files differently, the import activates it only in place of that digest. The first fix compared the digests, and so reverted an undo of such a model.
The second one also ignored the first import of a model that `deploy` had created and updated, which a model-run test of that fix found. `deploy` now records that it has created a model, so that only a model of 0.5.0 is ambiguous.

**Cost:** That one import cannot tell a deployment from the deletion of the highest version directory. Nor can it tell repacked files from edited ones in a version that is not active. It keeps the active version, and says that `deploy` activates the other.

**Test:** `VersionChangeTest.importKeepsAHigherVersionThatWasDeployedBeforeTheUpgrade`, `repackedVersionReplacesOnlyItselfAfterTheUpgrade` and `firstImportOfADeployedModelActivatesOnlyANewDigest`.

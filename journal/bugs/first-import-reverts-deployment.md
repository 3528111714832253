# The first `import` after an upgrade reverted a deployment

**Found by:** a code review.

**How it showed:** A version that an operator had deployed under 0.5.0 would have been replaced by the repository's unchanged, lower version.

**Cause:** Without a record, the repository's version counted as imported only if its number was the model's highest.

**Fix:** It counts as imported if its label names its digest.

**Cost:** That one import cannot tell a deployment from the deletion of the highest version directory. It keeps the active version, and says that `deploy` activates the other.

**Test:** `VersionChangeTest.importKeepsAHigherVersionThatWasDeployedBeforeTheUpgrade`.

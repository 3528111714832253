# A truncated S3 object was approved

**Found by** a model-run black-box test of the operator's tools: the change got 200, and the model then had no replica.

**Cause.** The [check of the size](damaged-artifact-approved.md) was only in the bundled store.

**Fix.** `S3Store.findArtifact` compares the listed size with the manifest's.

**Test.** `S3StoreTest.truncatedObjectIsNotApprovedUntilItIsPushedAgain`.

# Stray files disturbed the bundled store

**Found by** a model-run review of the store.

**Symptom.** A directory with content under `v1/uploads` kept the store from starting. By the code, the `._*` files of a copy made on macOS were listed as artifacts, and counted as another cluster, which blocks `artifacts gc`.

**Cause.** The store took every entry of its directories for its own.

**Fix.** It ignores directories among the uploads, and names that are no digest or cluster id. The workers' cache and the S3 store already did.

**Test.** `StoreNodeTest.strayFilesAreIgnored`.

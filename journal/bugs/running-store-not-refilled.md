# A running store that lost its files was not refilled

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** Without `DIR/v1`, listings got 404 and uploads 507 until a restart.

**Cause.** The store created its directories only at its start.

**Fix.** A missing directory is listed as empty, and created before an upload.

**Test.** `StoreNodeTest.runningStoreAcceptsUploadsAfterLosingItsFiles`.

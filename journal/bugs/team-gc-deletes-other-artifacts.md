# On S3, `artifacts gc` with a team's token deleted other teams' artifacts

**Found by** a model-run check of durability on 0.5.0. The command exited with 0.

**Cause.** It took `GET /v1/pool` for the whole pool, and the leader filters that by the token's scope.

**Fix.** It reads `GET /v1/artifacts`, which is never filtered and gives such a token 403.

**Test.** `StoredObjectsTest.tokenForOtherModelsNeitherChangesNorReadsTheObject`.

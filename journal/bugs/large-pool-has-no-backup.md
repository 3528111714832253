# A policy above 71.5 MiB has no backup

Found by a model-run test of the documented limits. Open. With 64,000 models of ten versions each, `snapshot save` failed with "the reply with HTTP status 200 is not JSON". `GET /v1/snapshot` returned a complete backup, but `PUT /v1/snapshot` answered it with 400.

**Cause.** `Backup.formatTree` puts the whole state into one base64 string. The client and the controller parse it with Jackson's default limit of 100,000,000 characters for a string, while a policy may have 96 MiB.

**Not fixed.** No attempt was made. A higher limit also needs a check of the controller's heap.

**Test.** `LargeBackupTest`, expected to fail.

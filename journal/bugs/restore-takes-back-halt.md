# A restore put a version into service that had halted

**Found by** a model-run check of backups. The backup was saved before an incompatible version halted. After a further deployment and the restore, that version gave every result.

**Cause.** The restore revoked all that served, so the rollout began without a canary stage or a comparison of signatures.

**Fix.** The serving version [stays](restore-stops-serving-version.md), so the checks run beside it. If `--prune` revokes it, the rollout continues from the backup's record, with that record's stable version. A pool file has no record, so one that revokes all that serves still starts its active digest without those checks.
That was examined again, and no safe change was found. A revocation must take effect at once, so the revoked version cannot serve beside a canary, and refusing the file would delay the revocation.
A halt on the signature would leave nothing to serve, or revive an older digest, although revoking the serving version is the documented way to accept a new signature.

**Test.** `StoredObjectsTest.restoreChecksAnUnprovenVersionBesideOneThatServes`.

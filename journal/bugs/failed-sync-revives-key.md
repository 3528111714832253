# A gateway confirmed a revocation after a failed sync, and later served the key

**Found by** a model-run black-box test of the fix in [detached-volume-revives-key.md](detached-volume-revives-key.md), on a volume with write errors.

**Cause.** `PolicyStore` deleted `resumable`, and the sync failed. The retry found no file and confirmed, but the file was back after a remount.

**Fix.** A missing file counts only after a sync, and after a failed sync nothing is confirmed until a write succeeds.

**Test.** `PolicyStoreTest.nothingIsConfirmedAfterAFailedSyncUntilAWriteSucceeds`.

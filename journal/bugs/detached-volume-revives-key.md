# A gateway whose volume was detached confirmed a revocation, and later served the key

**Found by** a model-run black-box test of the fix in [previous-directory-revives-key.md](previous-directory-revives-key.md), with the same partition and outage of the controllers.

**Cause.** After a failed write, `PolicyStore` took a missing `resumable` file for an invalidated one, although the whole directory had left that path. A write could also succeed in a directory below the mount point.

**Fix.** It keeps the locked directory open. A write counts only while the path leads there, and the file is deleted through that handle.

**Cost.** A gateway whose directory was deleted and created again stores nothing until its restart, and logs that.

**Test.** `PolicyStoreTest.directoryThatWasDetachedDuringAConfirmationIsNotResumable`.

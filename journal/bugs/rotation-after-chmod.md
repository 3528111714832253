# A rotated file was ignored after a failed read

**Found by:** a model-run black-box test of the nodes' security.

**How it showed:** After the `chmod` that the log asked for, 3 of 3 controllers accepted only the replaced root token.

**Cause:** `WatchedFiles` recorded the modification time before the read, and `chmod` does not change it.

**Fix:** It records the inode and change time too, and only after a successful read. The controllers read the root token for
each call, as the store does.

**Cost:** While the token file is unusable no root token works, and calls with it get 503.

**Test:** `WatchedFilesTest`; `AcknowledgementTest.replacedRootTokenIsInvalidEvenWhileItsSuccessorIsUnusable`.

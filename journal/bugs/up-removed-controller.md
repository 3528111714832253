# `up` could not restart a cluster that had lost a member

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** After `members remove` or a forced restore, it waited 3 minutes, killed every node and exited with 1.

**Cause:** It waited for every controller in `cluster.json`.

**Fix:** It waits for one controller, and then for the members that this one lists.

**Test:** `UpCommandTest.restartDoesNotWaitForARemovedController`.

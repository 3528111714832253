# `deploy` reused the number of a revoked version

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** After an import of version 7, version 8 was deployed and revoked. The next `deploy` was 8 again, and answered the requests for the revoked one.

**Cause:** The next number was computed from the remaining labels and a count, which assumed numbers from 1 without gaps.

**Fix:** The leader stores the highest number that a label of the model has had.

**Cost:** A number that was revoked before the upgrade is known only through the count.

**Test:** `VersionPropertyTest` and `VersionChangeTest.deploySkipsTheNumberOfARevokedVersion`.

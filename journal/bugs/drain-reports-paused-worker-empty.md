# `drain` reports a paused worker as empty

**Found by:** a model-run black-box test of the operator's commands.

**How it showed:** `drain` exited with 0 during a pause of 3.5 s, while the worker held the only ready replica of a critical
model.

**Cause:** A lost worker is listed without replicas, and the command looked only at that list.

**Fix:** For a worker that is not live, the command waits for `vacated`: the reserves of its last report are whole elsewhere,
and its busy models have a replica.

**Test:** `RepackingTest.pausedWorkerIsVacatedOnlyOnceItsReplacementIsReady`, and
`PlacementTest.drainOfAPausedWorkerWaitsForTheReplacement`.

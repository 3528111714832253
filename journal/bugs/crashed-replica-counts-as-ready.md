# A crashed replica counts as ready while an assignment is under way

**Found by:** the simulator, in 1 of 6,200 seeds, once it judged unpinning.

**How it showed:** The leader unpinned a surplus replica although it had a report that another one had failed, which left 2
of 3.

**Cause:** A report that precedes the last assignment is not applied, except for its failures, and those left the replica
ready.

**Fix:** A failure ends the replica's readiness at once.

**Test:** `MissingReportsTest.crashedReplicaDoesNotCountAsReadyWhileAnAssignmentIsUnderWay`.

# A rollout that starts during an undo leaves the undone digest serving

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** The undone digest kept the reserve throughout the next digest's load and trial.

**Cause:** No replica was replaced during a trial.

**Fix:** The trial waits until the proven version has replaced any other that still serves, unless the proven one fails or needs more memory than the new one.

**Test:** `RolloutRecordTest.rolloutDuringAnUndoDoesNotKeepTheUndoneDigestServing`.

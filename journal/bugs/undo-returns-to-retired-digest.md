# `rollout undo` activates a digest that was retired before the last rollout

**Found by:** a model-run black-box test of rollouts.

**How it showed:** After a change of `memory`, the start of a held canary, or a revocation's takeover, an undo sent every request to the digest from two rollouts ago.

**Cause:** `RolloutRecords.findUndoTarget` preferred another digest to the last proven version. Only an undo counted as a return, and the command ignored a held canary.

**Fix:** The target is the last proven version other than the active one. After any return to the last proven version, an undo changes nothing.
The command is refused while a canary of another digest is held.

**Test:** `RolloutRecordTest.undoReturnsToNoDigestThatWasRetiredBeforeTheLastRollout` and `AdminCommandsTest.approveRollOutUndoAndRevoke`.

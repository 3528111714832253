# Moving a controller deadlocked the rolling restart

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** One follower moved with its disk, and the other restarted with the new `--peers`. No controller became ready.

**Cause.** The moved one may not start while no running member reaches it. The restarted one chose it to complete the majority, and waited for it.

**Fix.** After 3 s the moved one reports that as it would an unusable disk, and is passed over unless its log is the newest.

**Test.** `MemberChangeTest.movedControllerDoesNotBlockTheRollingRestart`.

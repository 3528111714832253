# The epoch of a failed forced restore replaced that of a later, successful one

**Found by** a model-run black-box test of the operator's commands.

**Symptom.** Two restores failed on one controller, and left epochs 2 and 4 on its disk. A restore on the other two succeeded as epoch 2. When the first returned, all moved to epoch 4, and two revocations were lost.

**Cause.** A higher epoch always won, even if it did not continue the running one.

**Fix.** `OriginRule` follows a higher epoch only if its lineage has this group's last forced restore, or if its restore has read this group's log. Otherwise each side takes the other for another cluster. Such a member is not passed over in a restart of all, or the abandoned epoch could start without it. A restore also leaves out members that cannot write.

**Cost.** The controller of the abandoned restore needs an empty `--data-dir` to rejoin.

**Test.** `MemberChangeTest.higherEpochOfAnEarlierRestoreDoesNotReplaceALaterOne`.

# A forced restore that failed or was delayed had effects

**Found by** a model-run black-box test of the operator's commands, and a model reading the code.

**Symptom.** A refused `--epoch` stopped the controllers for 15 s. By the code, the others also resumed after 15 s while the restoring controller's disk was still writing the new epoch, which would later discard their changes. And one late status made a restore fail, as seen once under load.

**Cause.** The epoch was checked after the members were suspended, and only a timer ended the suspension. Each poll had one attempt of 1 s.

**Fix.** The whole origin is computed once before the suspension, and a later failure resumes the members. None starts while a controller reports a restore. An origin that a failed write may have left on the disk counts as stored. Polls are repeated for 3 s.

A controller that is killed during a restore needed no change: the suspended members start only when every member answers.

**Cost.** None.

**Test.** `MemberChangeTest.restoreThatIsRefusedForItsEpochLeavesTheMembersRunning`, `RecoveryRuleTest.noMemberStartsWhileARestoreThatHasReadTheLogsIsDelayed`.

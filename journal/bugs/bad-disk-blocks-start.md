# One full or damaged disk kept two healthy controllers from starting

**Found by** a model-run black-box test of the controllers.

**Symptom.** After a restart of all three, or a change of members, no change or read succeeded in 45 s.

**Cause.** `RecoveryRule` starts exactly a majority, and waited for a member that could not write, or whose `raft-meta` was damaged.

**Fix.** `MemberStorage` tests the disk before a start, checks `raft-meta`, and reports failures. The rule passes such a member over. Changes of members and forced restores check the disks first.

A member that recovers while another starts in its stead would make more than a majority, and two old logs could elect a leader. So it waits 3 s after its last report of a failure, and a member shows as running before it checks the age of its poll.

Afterwards, 24 of 24 restarts of all three recovered with one file of one disk deleted, halved, zeroed or changed.

**Cost.** A write of 1 MiB at each start. If only the member that cannot write has the newest entry, the others still wait, and say why: one of them might have an old disk.

**Test.** `DiskFailureTest.memberWithoutItsTermFileIsPassedOverAndCatchesUp`, `memberThatCannotStartIsPassedOver`; `RecoveryRuleTest.memberThatCannotWriteIsPassedOverUnlessOnlyItHasTheNewestLog`, `newEpochStartsWithoutAMemberThatCannotStoreIt`.

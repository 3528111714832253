# One flipped bit on one disk expelled another controller

**Found by** a model-run black-box test of the controllers.

**Symptom.** A follower with a damaged id in `raft-meta.conf` became the leader, and wrote its list of members into the log.

**Cause.** That file has no checksum, and overrides the members that Ratis is given.

**Fix.** The members are fixed for an epoch, so the file is deleted before each start. A group whose log already has a wrong list needs `snapshot restore --force`.

**Cost.** None.

**Test.** `DiskFailureTest.damagedListOfMembersIsIgnored`.

# One crash during a change of members blocked all changes

**Status: fixed.** Found by a model-run black-box test of the control plane.

**Symptom.** Three members grew to five, and one was killed just after the command had succeeded, or between the commit and the start of the new epoch. Four controllers ran, and no change succeeded until the fifth returned.

**Cause.** A new epoch started like a restart of all: every member had to answer, and then exactly a majority started. The command succeeded as soon as that majority had a leader, while the others still waited for a barrier.

**First fix.** The command also waits, for up to 10 s, until every member that answers runs.

**Rejected.** Starting a majority of members with `epoch_starting` is unsafe, because a controller also adopts that flag from another. If three of five have committed a change, and one of them returns with an empty disk beside the two that were cut off, those three would start without the change.

**Second fix.** Each process has a random start token, only in memory, and the new group records its members' tokens. A member whose token still matches is *fresh*: no process with its id has run in the group. It starts without the absent members, which to Raft equals a member that started with the group and was paused.

- A restarted member relies on the others to wait, so it starts without a barrier only once no member is fresh.
- A process draws a new token when it starts a Raft server, when a forced restore suspends it, and when it reports a failed disk, since the others then pass over it.
- The first member starts only after a majority, and every member that answers, has stored the group. Otherwise a power failure would leave a majority that seems to have lost its log.

**Results** on real processes, growing from three members to five. With one killed at the commit, 8a5319f answered 503 and took no change in 40 s (one run). Now the command and the next change succeeded within 4.3 s of a kill 0 to 1 s after the commit (four runs). In 37 random changes with crashes and emptied disks, no acknowledged write was lost.

**Cost.** None. A forced restore now also suspends controllers with an empty disk.

**Limit.** The members that have not restarted must be a majority of the new group; otherwise [they wait as after any crash](restart-waits-for-absent-member.md). A group with a member of 0.3.0 records no tokens, because that member would not wait. A bootstrap and a forced restore record none either.

**Tests.** `EpochStartTest`; `RecoveryRuleTest.newEpochStartsWithoutAMemberThatHasCrashed` and the two after it.

# One crash during a change of members blocks all changes

**Status: fixed after the command's success; open before it.** Found by a model-run black-box test of the control plane.

**Symptom.** Three members grew to five, and one was killed just after the command had succeeded, or between the commit and the start of the new epoch. Four controllers ran, and no change succeeded until the fifth returned.

**Cause.** A new epoch starts like a restart of all: every member must answer, and then exactly a majority starts. The command succeeded as soon as that majority had a leader, while the others still waited for a barrier.

**Fix.** The command also waits, for up to 10 s, until every member that answers runs.

**Open.** A crash before the success still blocks changes until that member restarts, with any disk, or a new epoch is forced. Serving continues, and the command reports the failure. Starting a majority of members with `epoch_starting` was considered and not built, because it is unsafe: a controller also adopts that flag from another. If three of five have committed a change, and one of them returns with an empty disk beside the two that were cut off, those three would start without the change. A fix must prove that no earlier process of a member has run in the group.

**Tests.** `EpochStartTest`. `RecoveryRuleTest.newEpochStartsWithoutAMemberThatHasCrashed` is expected to fail.

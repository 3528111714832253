# A controller that restarts while another is absent waits indefinitely

**Status: fixed after one clean stop; not built for several together; no fix is possible after a crash.** Known from the design of the recovery (`controller-recovery.md`).

**Symptom.** One of three controllers is down, and a second restarts; or all restart while `--peers` lists one that is gone. Serving continues, but no change is possible until the absent one returns or an operator acts.

**Cause.** A restarted controller cannot tell whether its disk is current.

**Fix.** After SIGTERM a controller reports a fingerprint of its log, term and vote to just enough running members for a majority (`StopReports`). They confirm it to the first process that calls under its id, and no process can start without calling one of them. With that proof, the restart equals a pause. It starts only if no other member has polled it for 3 s, since that one may be starting on the assumption that it waits.

**Limit.** If a witness goes down after the report, the controller waits as after a crash.

**Cost.** A stop takes up to 1 s longer while a member does not answer.

**No fix is possible** without such a report. Take A, B and C, with C cut off for a while. In one execution, A dies and B crashes and restarts. In the other, A and B acknowledge a change, A is cut off, and B restarts with its earlier disk. B and C see the same in both, and starting would lose that change, with only one old disk. The gateways cannot decide it either: a change of members is acknowledged without them, and the new group could reach them later. If all restart, an absent entry of `--peers` may likewise be a member of such a group. Five controllers tolerate the first case, and `snapshot restore --force` ends both.

The same holds for two of five that crash while a third is absent. In the other execution, those three acknowledged a change, and the two returned with earlier disks, which are still a minority. The two that kept running were cut off meanwhile, and see the same in both.

**A fix is possible, and was not built,** if the two of five both stopped cleanly. Each picks two witnesses, and may pick the other, whose memory of the report is then lost. The two members that keep running would suffice. A report to every running member is not enough by itself: the proof needs a fixed set of witnesses, one of which every later process must call, and two restarted members that poll each other each block the other's start. They would have to agree on who starts first.

**Tests.** `StopReportsTest`, `DiskFailureTest.memberThatStoppedCleanlyRestartsBesideAnAbsentOneOnlyWithItsCurrentDisk`. `RecoveryRuleTest.restartedMemberCompletesAMajorityWhileAnotherIsAbsent` shows the remainder, and is expected to fail.

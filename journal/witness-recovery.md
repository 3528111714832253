# Recovery without an absent controller

## Problem

After a power cut from which one of three controllers did not return, nothing was served until an operator forced a restore, and that was refused without `--accept-lost-revocations`. A crash of one controller while another was down blocked all changes in the same way. The two that run cannot tell this from an execution in which one of them has an old disk, and the absent one holds the only copy of an acknowledged change (`bugs/restart-waits-for-absent-member.md`).

Every acknowledged change is also on half of the gateways, so they can tell. Release 0.5.0 (4161ebc6) trusted their disks for that.
Now only their memory counts, and the power cut needs an operator again: see [the last section](#only-running-gateways-are-witnesses).
The sections before it describe 0.5.0.

## Options

| Option | Verdict |
|---|---|
| Trust a synced disk, as Raft does, or one whose inode is unchanged | One block-level snapshot then loses an acknowledged change. The model finds that after 71 states |
| Only read the gateways | The absent leader may have committed a change with the member that has since lost it, and get the gateways' confirmations after the read. Found after 4,624 states |
| No promise; the leader confirms its majority after the gateways' confirmations | It needs no change in the gateways, and leaves no promise behind. But the group of a change of members has a majority of its own, and nothing orders two recoveries: an epoch that one member stored before a crash could outrank a lower one that has run. Rejected on paper |
| Stay in the Raft group, and fence by term | The absent member's log may hold committed entries that the others lack, and Ratis does not truncate those. Not built |
| A promise on the gateways only | One old gateway disk then lets two recoveries choose one epoch. Found after 4,352 states. This was the first design |
| A promise on a majority of the gateways and on a majority of the members (**chosen**) | Either majority alone reveals every acknowledged change and every earlier promise |

A recovery creates an epoch like a forced restore, but keeps all members. So the existing code for following a later epoch makes the absent member leave its log, and the start tokens of a change of members let the promising majority start alone.

## Details that the design needed

- **An abandoned promise.** A gateway that has promised refuses the old epoch, even if the recovery never ends. The first idea was that the leader then hands over to a higher epoch by an ordinary commit. That is a ballot without a first phase, and could overtake a recovery that is acknowledging changes. The leader now runs the same recovery instead. It asks the gateways before it stops any member, so a pool without a majority of gateways keeps its leader.
- **Changes of members** were acknowledged without the gateways. They now wait for them after the commit, and also before it: two unconfirmed changes in a row could otherwise pass a promised epoch, which lies two above the last known one.
- **A log that ends in a change of members, or in an unfenced change of gateways,** may or may not have committed it. The recovery then needs majorities of both sets.
- **Superseding.** A gateway outside the majority may hold a revision that was committed and never acknowledged. The new epoch supersedes it like a forced restore. Its lineage segment is marked `witnessed`, because two operators' restores that have not seen each other separate a cluster for good, and two recoveries must not.
- **Any node with a newer revision prevents a recovery,** not only the majority. That revision was committed, so some disk is old, and waiting is cheaper than being wrong about the second one.
- **Empty disks do not count,** although the gateways alone would prove the log. An empty controller disk together with an old gateway disk is therefore safe.
- **Epochs are finite** (8191). A failed attempt keeps its proposal, and asking the gateways has no timeout, so a lasting fault uses one epoch and not one every few seconds.
- **Reports of a clean stop** (`StopReports`, `FailureStop`) could have been deleted. They stay, because they also work without gateways and beside gateways of 0.4.0, which is exactly the state during an upgrade, and they need no epoch.

## The exhaustive check

`RecoveryModel` runs the real `RecoveryRule`, `WitnessRecovery` and `EpochPromises` with three gateways. Crashes and starts are unlimited, each poll reaches any subset, and an old disk is any earlier content or none. Raft is reduced to "a running majority commits on its newest log". The invariants are that every later epoch and every running majority has each acknowledged change (each committed one, if no controller's disk is old), and that no two groups share an epoch.

| Members | Changes | Proposals | Old controller disks | Old gateway disks | States | Violations |
|---|---|---|---|---|---|---|
| 3 | 1 | 1 | 1 | 0 | 12,055 | none |
| 3 | 2 | 1 | 1 | 0 | 158,194 | none |
| 3 | 1 | 2 | 0 | 1 | 37,013 | none |
| 5 | 1 | 1 | 2 | 0 | 282,777 | none |
| 5 | 1 | 1 | 0 | 2 | 27,899 | none |
| 3 | 1 | 1 | 1 | 1 | 16,981 until found | a documented limit |
| 3 | 1 | 0 | 2 | 0 | 176 until found | a documented limit |

80 seeded walks of 150 steps go beyond those budgets, with up to four changes and seven proposals.

The check finds all six planted defects. It also cuts the power in every reachable state, and returns every pair of majorities: all 2,107 such restarts of three members and 11,748 of five serve again.

The first model let gateways store versions without confirming them, and kept what each witness had shown: 428,900 states for two proposals without an old disk. Both can only prevent a recovery, so the safety runs leave them out, which gives 13,041. A breadth-first search for a way to recover from each restart did not end in nine minutes; one deterministic schedule is quicker, and a stronger claim.

**Not in the model:** uncommitted entries, changes of members and gateways, forced restores, clean stops, and a start on a stale poll. `WitnessRuleTest`, `RecoveryRuleTest` and `ControllerRandomFaultsTest` cover those by examples and random runs. The pool's simulator still treats the log as one durable object.

## With real processes

Three zones and nine workers shared four CPUs of a busy machine. Every node lost power, and those that returned started in a random order within 10 s. One run each; before, nothing was served until an operator acted.

| Never returns | First timely receipt after the last node's start |
|---|---|
| One controller | 15.8 s |
| One zone | 15.2 s |

In the first run, gateways had a lease after about 10 s, which includes the start of the last controller's JVM and the delay of 3 s. The rest was the load of the model.

## The supervisor

`MemberSupervisor` had 738 lines and a dozen flags. It now has four states with a table of transitions. Following epochs (`EpochTracker`), planning a start (`StartPlanner`), the check of its id and the watch on its catch-up are classes of their own. The total grew, because no way to start was removed.

## Only running gateways are witnesses

**Problem.** Release 0.4.0 promised that an acknowledged change survives if a minority of the controllers lose their disks. With one old
controller disk and one gateway's block-level snapshot, 0.5.0 revived a revoked key, and P4 had been narrowed to exclude that
([bug](bugs/old-disk-and-gateway-snapshot.md)).

**Why no rule keeps both that promise and the recovery after a power cut.** Take the controllers A, B and C. In one execution the power
fails, and C stays down. In the other, A is down, B and C acknowledge a change, the power fails, C stays down, and B and every gateway
with the change return with snapshots from before it. The nodes that run have the same disks and get the same messages in both. A clean
stop changes nothing: its record is in the snapshot too. So a rule that starts in the first execution loses the change in the second.

| Option | Survives one old controller disk with | Starts after a power cut without one controller |
|---|---|---|
| A majority of the gateways' disks (0.5.0) | No snapshot of a gateway | With a majority of the gateways |
| Two disks of every half, as for leases | One snapshot; none in a pool of up to two | With all gateways of up to four, so not without a zone |
| The workers' disks too | Anything, while one worker has the change. They store it up to 3 s after the acknowledgement | Only if absent workers are ignored |
| A pair of members, chosen at a clean stop, that every start needs | Anything | Only after a clean stop, and only if the absent one is the third |
| A majority of the gateway processes (**chosen**) | Anything | No |

The second and third are weaker than the promise. The last lets the operator decide: a third controller with an empty disk ends the wait.

**The rules, and what each costs.** Each of the first three is a defect of the model when it is left out, and the check finds a lost change for each.

| Rule | Cost in availability |
|---|---|
| A witness has had a lease from a leader in this process | Of the model's restarts, 1,026 of 4,214 with three members and 7,503 of 23,496 with five now wait. They are exactly those in which a member is absent and the gateways have restarted. A gateway of 0.5.0 is no witness |
| The gateways answer again after the members have stopped. Otherwise one could restart without its promise, and join the earlier leader | One more call of the gateways, which dial every few tenths of a second. The members stay stopped for up to 10 s if they vanish then |
| A leader counts a gateway's confirmation only after it has granted that process a lease. Otherwise a deposed leader could count one that has lost its promise | One round trip among the controllers after a gateway connects |
| Restarted gateways do count if a majority of the members was running until its promise, and so proves its own log | None. Without it, gateways that refuse a leader because of an abandoned promise could never get a lease |
| A forced restore counts no restarted gateway as proof, as in 0.4.0 | After a power cut, it needs `--accept-lost-revocations` |

| Members | Changes | Proposals | Old controller disks | Old gateway disks | States | Violations |
|---|---|---|---|---|---|---|
| 3 | 1 | 1 | 1 | any number | 1,114,204 | none |
| 3 | 2 | 1 | 1 | 0 | 158,194 | none |
| 3 | 1 | 2 | 0 | 1 | 99,114 | none |
| 5 | 1 | 1 | 2 | 0 | 282,777 | none |
| 5 | 1 | 1 | 1 | 1 | 940,622, in one run outside the tests | none |
| 5 | 1 | 1 | 0 | 2 | 154,402 | none |

**What the check found, and what it now assumes.** The first run failed after 191,385 states. A proposer stores the new epoch, and loses its disk
before any other member has read it. A gateway loses its promise to a snapshot, the other one that has promised is absent, and all members
restart the old epoch, which acknowledges a change. That is harmless while the lost disk stays lost, so the model now discards such an epoch. If that
same disk were brought back later, its epoch would supersede the change. Closing that needs members that never restart an epoch while one of them has
a later promise, and a recovery that takes the answers of all members as its proof. It was not built.

A gateway that is removed by force although it keeps running is a false witness, like a clone of a running one. Both are outside
[the assumptions](../docs/approval.md#assumptions) of those procedures.

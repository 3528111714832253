# Random faults on real controllers

## Problem

The simulator models Raft, and each process test scripts one fault. Neither saw a stall that needs a received snapshot, a purged log and a restart, nor an old disk from a smaller group.

## Design

`ControllerRandomFaultsTest` runs one to five controllers, three gateways and a worker. Each cycle has, in random order, a lagging minority, a restarted one, a paused leader, a power failure, a change of members and a forced epoch. Minorities return with old or empty disks. A long run adds partitions, unusable disks, a restored copy beside the cluster, and interrupted restores.

`RegisterHistory` assumes one revision per value, which gateways, tokens and epochs break, and it is quadratic. The clients here increment a counter with `If-Match` instead. A lost write then shows as a lower read, or as a second acknowledgement of one value, at the moment it happens. Every 200 increments revoke a digest.

## What it finds in 0.2.1

Each fault hid the next, so the earlier one was patched or switched off. One run each, on a shared 32-core machine at a load average of 20 to 125.

| Build and test | Result |
|---|---|
| Unchanged | Fails in the first cycle, just after a forced restore from an older backup. The harness lost the message; the failure went away without the client that revokes tokens |
| Without that client | Second cycle: a controller stalls on the snapshot that it had received |
| Snapshots patched | Second cycle: a forced restore beside a running quorum loses 4 acknowledged writes (7 with another seed) |
| No forced epochs either | **Passes** 17 cycles, 27 minutes |
| The same, with disks saved just before a change of members | Fourth cycle: one old disk leads alone, and a read goes back 18 revisions |

I had assumed that random saved disks would reach the last fault. They rarely do: the disk must date from a small group, and start well before the others. The test now aims at the boundary between epochs, and gives old disks time to elect.

## Runs after the fixes

| Commit | Seed | Duration | Result |
|---|---|---|---|
| e2179a2 | 2 | 61 minutes, 40 cycles | No violation: 35,482 acknowledged writes, 110,505 reads, 177 revoked digests, 632 revoked tokens, 197,921 results, 146 saved and 38 empty disks, 40 forced epochs |
| 9f6b1db | 3 | 14 minutes, stopped to free the machine | No violation: 5,385 acknowledged writes in 6 cycles |
| 1688250 | 4 | 63 minutes, 14 cycles of all ten faults, on 4 shared cores | No violation: 23,928 acknowledged writes, 70,067 reads, 119 revoked digests, 617 revoked tokens, 174,251 results |
| 538bdc4 | 303 | 63 minutes | No violation: 21,889 writes |

The hour at 1688250 predates `StopReports`. Another run ended after 8 minutes through the harness, which copied a data directory that did not exist yet.

At a load average of 120, one forced restore was refused although all three members ran, and succeeded when repeated. A status poll that exceeded its 1 s would explain it; I did not confirm that. Polls are now repeated (`bugs/failed-restore-effects.md`), and none of the 14 forced epochs at 1688250 was refused.

To repeat the hour:

```sh
mvn -pl system-tests -am test '-Dtest=ControllerRandomFaultsTest#*SecondCluster' -Dsurefire.failIfNoSpecifiedTests=false \
  -Dmodelpool.faultSeconds=3600 -Dmodelpool.faultSeed=4
```

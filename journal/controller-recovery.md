# Recovery of a controller with an old or empty disk

All figures are from a 32-core machine that was shared with builds and large clusters (load average 20 to 420).

## Problem

Raft assumes that a member never forgets. In a feasibility test, C was down, A and B acknowledged a write, B came back with an old disk, and B and C elected a leader without it. A member cannot tell that its disk is old, so every start is suspect.

## Options

| Option | Verdict |
|---|---|
| Start as a Ratis listener, or with an empty peer list | Safe for an empty disk only: the stored configuration overrides both. |
| Rejoin under a new id through `setConfiguration` | Safe, but needs a quorum, so it does not cover a restart of all members. Recovery would have to reason about joint configurations. Not built. |
| A gate before the Raft server starts (`RecoveryRule`) | Chosen. Either a running majority commits a barrier without the member, or all members report their logs and exactly a majority with the newest starts. |

The price: with one of three dead, a second one that restarts cannot return through this gate. `witness-recovery.md` removes that price.

The gate needs a protocol while Ratis is stopped, on the only port that `--peers` names. So Ratis runs over the project's own links (`LinkRpc`) instead of gRPC. That also gives it the certificate role check and rotation, and removes a dependency. The links have their own event loop, so the planner cannot delay a heartbeat.

Members are fixed for an epoch. A change of members commits the successor as the old group's last entry. Bootstrap, forced restore and a change of members then all start through the same rule.

Applying that last entry ends the leader's term, and the end of a term failed every open write. When the leadership check ran between the application and Ratis's reply, `members add` answered 503 for a change that had taken effect. `ControllerEpochTest` met that once in CI. Six changes beside eight polling clients did not reproduce it, so `LeaderTermTest` forces the order. A write whose successor is in the applied state now succeeds.

## Traps in Ratis 3.3.1

- **Its linearizable read is not.** `ReadIndexHeartbeats` asks the followers once per commit index. With it, a leader whose two followers were paused answered 200. The pause test and 1,683 operations under partitions both passed with that version, because the window is short; only the direct test (`leaderWithoutAMajorityAnswersNoRead`) fails. The leader now asks a majority for its term before every call.
- **A leader never lowers a follower's match index.** An empty or shorter log catches up, because the barrier is a new entry to send. A divergent one loops for ever. After 3 s without progress the member asks the leader to step down; `oldDiskWithEntriesOfADeposedLeaderCatchesUp` takes that path.
- **A failed log write is silent.** With a full tmpfs, a follower stayed at revision 4 of 15, reported ready, logged nothing, and did not recover when space was freed. It now stops and goes through the gate again.
- From reading the source: a candidate discards the vote of an empty log, which can block the majority that the gate chose; and a pause of 60 s closes the server. Both are switched off.

A first idea was to discard any unreadable log. After a power cut that tears all three, that would restart from the empty initial state. A torn tail now only shortens the log, and a damaged log is set aside only after a barrier.

## Failover

The election timeout is 1 to 2 s rather than Ratis's 150 to 300 ms, to ride out pauses on a busy machine; the two were not compared. To get the speed back for crashes, a follower stands at once when a majority has lost its connection to the leader.

Seconds from the fault to the next acknowledged `PUT /v1/pool`; three controllers, three faults each, old build first and not alternated, load average about 420:

| Fault | Timeout only | With early election |
|---|---|---|
| Leader killed | 2.34, 2.54, 1.48 | 0.69, 0.64, 1.05 |
| Leader paused | | 3.12, 1.83, 1.97 |
| Leader terminated (slowest write) | | 0.11, 0.11, 0.56 |
| All killed, from their restart | | 2.84, 3.44, 3.21 |
| Follower wiped, from its restart until ready | | 2.23, 2.18, 1.97 |

One leader change had no injected cause: at load average about 100, while one follower had a full disk, so that a single stall of the other was enough.

## The snapshot that Ratis prefers

A controller that had once received a snapshot stalled at a later start: revision 253 of 603. Ratis writes an MD5 file beside a received snapshot, and `findLatestSnapshot` prefers any snapshot that has one. Ours have a CRC inside instead, so the old one was loaded, and the log after it had been purged. The gate read the newest file, so it saw a complete log. The same rule kept Ratis from deleting the later snapshots.

| Option | Verdict |
|---|---|
| Write MD5 files too | Needs a repair step for existing disks and for a crash between the two files. From reading the source, one unreadable MD5 file makes Ratis load no snapshot at all |
| Delete MD5 files before each load (**chosen**) | One step, which also repairs stalled disks (`StoredDataTest`) |

The existing test received a snapshot, but never restarted afterwards.

## The list of members is on the old disk too

"Every member has answered" used the members of the stored epoch. A disk from a time of one member is one old disk of three, but a majority of its own group, so it led alone. The same holds for two disks of five.

| Option | Verdict |
|---|---|
| Ask the gateways | They keep nothing across a power failure |
| Wait for non-members only if their number allows such a minority | Misses controllers that a forced epoch retired and that still run |
| Wait for everyone in `--peers`, which is not in the data directory (**chosen**) | A stale `--peers` now blocks a full restart, with a message that names the entry |

A new epoch must start although `--peers` still lists the dead, so a process that has seen its creation vouches for it until the first entry is applied.

If `--peers` is as old as the disk, nothing local can tell. Two additions end that fork when the others return: a status request carries the caller's group, and a change of members raises the revision to `epoch × 2^40`, above anything that the fork has handed out. The price is long revision numbers.

## A majority of old disks

The manual said that this cannot be detected. The leader did refuse gateways with a newer revision, but went on committing. Once its revision reached theirs, they confirmed a policy that they had never applied. One of our own tests relied on that. `RollbackDetector` now stops the leader, and the first write of a term waits for a majority of the gateways or 2 s. Adopting their policy without an operator was rejected: one gateway's key would then approve digests. A gateway that connects later, after the leader has reused its revision, is still not noticed; that would need a lineage id in every revision.

## Timing

A crashed leader is replaced once a majority sees its connections close, and one that gets SIGTERM hands over first. A snapshot is taken every 256 entries. A damaged log is kept in `raft.damaged`, and a member with a full disk tries again every 3 s.

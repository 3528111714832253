# Usage: gateways report, the leader sums, and checkpoints stay outside the log

## The problem

A billing job needs totals by tenant that never count a request twice and survive restarts, and an operator needs a model's
heaviest tenants. With 30,000 tenants on 500 shared models there are 15 million possible rows, and at 100,000 requests/s most
requests of a second belong to a row of their own.

## Options

| Option | Verdict |
|---|---|
| Metrics with a tenant label | Not built: the series would be unbounded |
| Each gateway keeps totals on its disk, and a query asks all of them | Not built. A gateway that is replaced takes all that it ever counted with it, so every total drops |
| Counts in the Raft log | Not built. About 1 MB/s at the target would delay policy commits, and enlarge every snapshot |
| The leader's memory alone, with a new start in each term | Not built. An orderly restart of the controllers would lose whatever the job had not polled |
| **Numbered reports, and a checkpoint that names the last report of each gateway** | Chosen |

A gateway has one report in flight, so a slow leader gets fewer and denser reports.

## Durability

In 0.5.0, age stood in for durability: the leader copied a checkpoint to whoever was connected every 10 s, a gateway dropped a report after 60 s,
and the checkpoint with the most requests won. Five scripts lost counts that way, one of them with a plain `down` and `up`.

The checkpoint is now a replicated register. The leader writes it to a majority, and then confirms through Raft that it still leads. Only then does
it show those totals, or let a gateway drop those reports. The confirmation replaces the promise phase of Paxos: any later leader began after the write, so
the majority that it reads includes a copy. Checkpoints are ordered by term first, because a deposed leader's copy on a minority can have more requests than a durable one.

| Option | Verdict |
|---|---|
| Commit each checkpoint's number to the Raft log | Not built. It would also cover a member with an old disk exactly, but it adds a log entry to every read of the totals, and a new kind of entry to the log's format |
| Show the last durable checkpoint, without a write | Not built. A reply would be up to 10 s old, and 0.5.0's includes every earlier request |
| One file with all retained reports of a gateway | Not built. At 25,000 requests/s it would rewrite about 3.5 MB five times a second (computed from the report sizes below) |
| **One file for each report, and new counts merged into the report that has not been sent** | Chosen. Without a leader, a file is added only for each 128 KiB of distinct rows |
| Continue a gateway's sequence numbers after a restart | Not built. A disk from a snapshot would reuse numbers, and the leader would drop new counts as repetitions |

The reporter moved to a thread of its own, because merging a large table would stall the routing thread. That made a race: a report for the
old leader could reach the new one, which would then skip the reports before it. Each report therefore carries the number of its connection until it is sent.

What remains: a member that returns with an *old* disk counts as a holder during the moment before it has copied the leader's checkpoint. If the
leader crashes in that moment and the third member is behind too, the totals can go back, and `gap_count` rises when a gateway next reports.
The totals remember 4,096 gateway processes, so a gateway's disk that returns after that many other starts can repeat up to 10 s of counts.

## Bounded rows

Admitting rows until a limit would leave a tenant that surges later without a row. A full table instead splits its smallest rows
into one for the tenant and one for the model. Both sums stay exact, and the large combinations keep their names.

## Cost

CPU time of one thread for two million requests of 30,000 Zipf tenants, on a busy machine, in two runs each:

| Models | Gateway, ns per request | Report, bytes per request | Leader, ns per request | Checkpoint |
|---|---|---|---|---|
| 1 | 182, 223 | 9 | 477, 489 | 0.7 MB in 10 to 23 ms |
| 500, Zipf | 299, 319 | 14 | 1,992, 2,126 | 1.7 MB in 28 ms |

At 100,000 requests/s the leader's usage thread therefore needs up to a fifth of a core, mostly for splitting rows in its three tables.

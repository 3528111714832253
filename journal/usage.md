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

The leader sends its checkpoint to the other controllers every 10 s. A new leader takes the one with the most requests, and
each gateway repeats the reports after it. A gateway has one report in flight, so a slow leader gets fewer and denser reports,
and a leader of 0.4.0, which never answers, gets none.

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

# Leaving a slow source, and staying in a zone

## Problem

A fetch replaced a source only if that was silent, and a worker that waits for its own source sends heartbeats. So
[one slow worker held up all others](bugs/slow-source-stalls-fetches.md), beside an idle store. The tracker also ignored zones: 62 to 88%
of the bytes between nine workers crossed one.

## When to leave a source

The options were compared by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| A minimum rate | Real links had 52 to 206 MB/s, and scaled runs have 5. A worker whose own link is slow would change sources for ever |
| The tracker ranks workers by their reported rates | Every worker behind a slow one reports its rate, so the culprit is hidden, and nothing is known of the idle store |
| Switch to another source, and back if that is no better | Each switch discards the chunks in flight, which on a slow link are many seconds of work |
| **Read one more source for a moment, and keep it if it is much faster** | It measures the alternative, and costs nothing but some bytes if that is no better |

The source on trial must by itself deliver four times the fetch's earlier rate. Comparing it with the other sources during the trial would be
wrong: on a saturated link, four connections to the store take 80% from one peer without any gain. Every success multiplies the rate, so two sources cannot alternate,
and every failure doubles the pause. The source may repeat requests that slower ones hold, or a small file, and the end of any file, would still wait.

The tracker only limits the trials: one for each seed at a time, and one for each swarm outside its zone. One worker that escapes feeds the rest.
Another zone is tried only by a fetch that is four times slower than one that the leader has seen finish; a healthy, long transfer would otherwise keep paying for trials there.

Five workers joined a pool with empty disks, the first behind a link of 2 Mbit/s. The model needs 3 s to load. One run each, on three CPUs:

| | Healthy workers ready | Receipts missed in 50 s, of 749 |
|---|---|---|
| Before, 64 MiB (swarm) | None within 30 s | 749 |
| With trials, 64 MiB | All, 5.4 to 7.4 s after their loads began | 114 |
| With trials, 16 MiB (chain) | All, after 4.1 to 5.8 s | 97 |

Healthy transfers did not change. `benchmarks/transfer/run workers=30 size=32MiB`, three alternating runs:

| | Before: median worker, s; copies from the store | With trials and [indexes](tracker-index.md) |
|---|---|---|
| Chain | 7.3 to 7.7; 1.00 | 7.3; 1.00 |
| Swarm | 8.1; 3.2 to 3.5 | 8.0 to 8.2; 3.3 to 3.7 |
| Swarm, a tenth paused | 8.1 to 8.5; 3.3 to 3.5 | 8.1 to 8.3; 3.3 to 3.5 |

## Zones

Each zone has chains and swarms of its own. A fetch whose stores have all failed takes a seed from another zone, and then stands in for a reader of the store.
With nine workers in three zones, no byte between workers crossed a zone in three runs. The store sent 3.0, 4.1 and 4.4 copies. In the run with 4.4, a worker on
the three overloaded CPUs missed the timeout of 600 ms, and its successor read the store; the run with 4.1 kept no logs.

## Stripes

The table above shows that a swarm read over three copies, now for each zone. Its readers chose random chunks that their own peers lacked, and
[stripes had been put off](swarm-throughput.md) for want of a way to take over a slow reader's. Now each reader has an equal part of the file. Once it has
read that and no chunk arrives for 0.5 s, it falls back to the earlier rule.

`benchmarks/transfer/run schemes=swarm workers=20 size=128MiB rate=12000000 store-rate=96000000`:

| | Without: median / last worker, s; copies | With stripes |
|---|---|---|
| No fault, three alternating runs | 11.8 / 12.0 to 12.3; 1.97 to 2.05 | 11.7 to 11.9 / 12.0 to 12.4; 1.00 |
| A tenth die, one run | 11.9 / 12.2; 1.98 | 12.3 / 12.5; 1.17 |
| Uneven links, one run | 17.6 / 43.1; 2.16 | 18.1 / 43.6; 1.16 |
| Two seeds and eight leaves, one run | 12.8 / 15.3; 1.99 | 12.6 / 13.8; 1.00 |

With 32 MiB and 30 workers, copies fell only to 2.1 to 2.3. My guess is that the first readers have requested much of so short a file before the later ones join.
Stripes were not measured on real machines, where the store's extra copies were also extra upload capacity.

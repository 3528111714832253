# The CPU priority of gateways and proxies

## Problem

A worker that may raise priorities runs its event loop and its critical models at nice -10, with a time slice of 0.5 ms. Gateways and proxies ran at 0.
Where they share a machine with workers, a critical request therefore waited longest in the roles that ranked lowest. In `ledger-scale` at scale 0.2 on saturated CPUs,
a typical receipt spent 31 ms in the gateway and its links, and 6 ms in the worker's queue.

## Design

The gateway's routing thread and critical loops, and the proxy's critical loop, take the same rank as the worker's. Without the privilege they get only the short slice.
The benchmark's sending threads take it too, because they stand for clients on other machines.

| Option | Assessment |
|---|---|
| Java's thread priorities | They end at nice -5, and cannot shorten the slice |
| A minimum interval between a busy loop's polls, so that requests share wake-ups | [Built later](poll-coalescing.md). A fixed one would slow a closed loop of few clients. A loop that waits for a CPU already batches: 104 to 136 µs per request in starved runs, against 166 |
| No start notice for a model whose result follows within a millisecond | Not built. By the profiles it would save about 4% of the CPU time of `ledger-scale` |

The gain is not established. A run with it answered 94% of the receipts in time, and one without it 83%, but they differed in scale, in other commits and in the other work on the machine.

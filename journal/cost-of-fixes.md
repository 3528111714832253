# What the fixes after 0.3.0 cost

`bin/modelpool bench month-end --compute wait --size-scale 1/256`, with 400 workers on a 32-core virtual machine (AMD EPYC), after
`bin/modelpool train`. fb3a3fd and the later commit ran alternately, each with its own checker. A cell gives the three seeds.

| | fb3a3fd | ea2f241 | fb3a3fd | ca79904 |
|---|---|---|---|---|
| Seeds | 11, 12, 13 | 11, 12, 13 | 11, 13, 14 | 11, 13, 14 |
| 100 GiB of memory touched first | No | No | Yes | Yes |
| Stolen cores | 0.3, 0, 0 | 0, 0, 12.9 | 2.7, 1.2, 0 | 0.1, 0, 0.1 |
| Violated promises | None | **P3**; none; **P2, P3, P6** | None | None |
| Receipts in time, % | 100 | **98.98**, 100, **53.3** | All but one | 100 |
| Receipt p99, ms | 37.5, 35.5, 35.8 | **185**, 35.7, **over 1% missed** | 44.8, 47.7, 35.9 | 36.7, 36.0, 36.3 |
| Its worst second, ms | 68, 60, 71 | Over 1% missed, 60, over 1% missed | 70, 102, 59 | 84, 70, 55 |
| Invoices at 90% after, s | 8, 7, 7 | 11, 8, never | 9, 9, 7 | 9, 8, 9 |
| Peak PSS, GiB | 34.7, 34.7, 34.9 | 37.8, 37.9, 38.3 | 34.7, 34.7, 34.6 | 37.6, 38.5, 38.0 |

Memory rose by about a tenth.

Seed 11 of ea2f241 stalled every model in second 19, just after the faults, without stolen CPU time. The generator was late too,
with a lag of 17.6 ms at p99 instead of 2. That run was the first to use 3 GiB more of the machine's memory, so the host's page faults
are suspected. It did not recur in the second series, but the code differs too, so the cause is not established.

## With TLS, through the proxy

`benchmarks/dense/run.py month-end-production --scale 0.25`, with 100 workers on the same kind of machine, and 100 GiB of memory touched
first. The commits ran alternately; a cell gives seeds 21, 22 and 23.

| | fb3a3fd | c860603 |
|---|---|---|
| Stolen cores | 1.5, 0.3, 0 | 0, 0, 0 |
| Violated promises | None | None |
| Goals met, of 7 | 4, 7, 7 | 7, 7, 7 |
| Receipt p99, ms | 52.8, 42.3, 39.5 | 40.3, 40.9, 40.4 |
| Its worst second, ms | 104, 68, 65 | 54, 77, 70 |
| Gateway CPU time per attempt, µs | 1,152, 1,084, 915 | 1,041, 1,041, 1,029 |
| PSS of a worker's model processes, MiB | 50.4, 50.5, 50.2 | 55.7, 55.6, 55.9 |
| PSS of a worker, MiB | 53.4, 53.4, 53.5 | 55.2, 55.3, 55.3 |
| Peak PSS, GiB | 12.2 | 13.0 |

Most of the added memory is in the model processes. Only seed 23 ran without stolen time on both commits. There the fixes cost
0.9 ms at p99 and 12% of the gateways' CPU time; one pair does not establish either.

## 400 workers at 674dece

`benchmarks/dense/run.py month-end`, with 100 GiB of memory touched first. The commits ran alternately; a cell gives seeds 31, 32 and 33.

| | fb3a3fd | 674dece |
|---|---|---|
| Stolen cores, mean | 0.2, 0.3, 0.7 | 0.6, 1.6, 0 |
| Violated promises | None | None |
| Goals met, of 6 | 6, 6, 6 | **3, 4**, 6 |
| Receipt p99, ms | 36.0, 36.9, 38.3 | **47.0, 55.0**, 35.8 |
| Its worst second, ms | 50, 67, 60 | 118, 100, 55 |
| Invoices at 90% after, s | 7, 7, 7 | 11, 10, 8 |
| Invoices refused within their quota | 19,065, 20,222, 19,542 | 29,219, 28,267, 22,590 |
| Gateway CPU time per attempt, µs | 199, 203, 209 | 213, 217, 211 |
| Peak PSS, GiB | 35.0, 34.7, 34.9 | 38.3, 38.1, 38.1 |

Every receipt was in time on both commits. The first two runs of 674dece lost 6 to 9 cores to the host as the surge began, so they do not
separate the code from the host.

## 400 workers at 258f8b6

The same method, with seeds 41, 42 and 43, and at most 0.02 stolen cores.

| | fb3a3fd | 258f8b6 |
|---|---|---|
| Violated promises | None | None |
| Goals met, of 6 | 6, 6, 6 | 6, 6, **5** |
| Receipt p99, ms | 35.5, 35.7, 35.2 | 35.8, 36.1, 36.1 |
| Its worst second, ms (goal: 70) | 53, 53, 41 | 61, 57, **70.6** in second 0 |
| Small models' worst second, median, ms | 75 | 156 |
| Invoices at 90% after, s | 7, 7, 7 | 8, 8, 8 |
| Invoices refused within their quota | 18,880, 19,485, 19,224 | 23,065, 22,478, 21,668 |
| Gateway CPU time per attempt, µs | 198, 199, 195 | 210, 210, 204 |
| Peak PSS, GiB | 34.7, 34.7, 34.6 | 38.0, 38.3, 38.0 |

Every receipt was in time on both commits. Which fix slows the invoices' ramp and the small models' worst second was not traced.

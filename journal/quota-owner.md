# Quotas: one owner for each quota loses to loans

## The problem

The protocol of loans has five roles and about 2,400 lines, and several known issues. The simpler design hashes each quota to
one gateway, which holds all of its tokens and grants them in batches; without it, the others fall back to equal shares. That
would remove elections and partial loans. Tenants' quotas needed a protocol too, so the choice was made for both.

## How it was built

The commit "Experiment: give each quota one owner that holds all of its tokens" reduces the existing code to that design: the
arbiter of a quota's name takes every share at the first request and keeps it. It therefore has the tuned token batches, escrow
and backoff of the loans, and the same fallback when the owner falls silent. The next commit reverts it.

## Result

Virtual time, seed 1. The bound on admissions held in every run of both.

| | Loans (kept) | One owner |
|---|---|---|
| Worst excess over a central bucket in the 24 experiments, at a round trip of 0.3 ms; of 3 ms | 0.63; 0.66 points | 0.37; 0.54 points |
| At half the quota: requests that wait; messages/s | 0%; 0 | 75%; 5,092 |
| Messages/s of all 24 experiments together | 10,537 | 66,643 |
| Refusals at a fifth of the quota through 200 gateway faults, with 3 gateways; with 8 | 0; 0 | 6.6%; 3.0% |
| 87% of the quota on 24 gateways, of which 8 stall for 40 to 300 ms | 0.06% refused | 23% |
| The same with messages delayed by 50 to 150 ms, and no stalls | 0% | 80% |
| 10 requests/s against a quota of 5,000, with 8 of 24 gateways stalling | 0% | 13% |

The owner is slightly more exact while everything works. It makes every model depend on one gateway all the time, however far
below its quota the model is, which breaks P6. A design that avoids that must leave tokens with each gateway until they are
needed, and that is what a loan is. Prefetching would hide the waits, but not the owner's faults.

A tenant's quota is therefore a quota of the same protocol, under a name that no model can have.

## State only for quotas in use

Each gateway had a bucket for every model. It now keeps the last 16 changes of its own share, from which the bucket of an unused
quota follows, and drops a quota's state after 10 s without a request once both buckets are full. A full bucket at the first
request would have been simpler, but exceeds the bound just after a start or a raised share. An empty one would refuse the
first requests of every session.

## Gateways that keep stalling

On hosts that lacked CPU time, 24 gateways refused 46% of the invoices at 87% of their quota. Virtual time reproduced a part of
it. A lender that has just resumed runs its timers before it reads its backlog, sees no demand, and lends its whole share to an
aggregator that stalls too. A pair of gateways whose round trip has jumped by 60 ms twice in 5 s now counts as unreliable, and
the lender keeps 1.5 times its mean demand. Refused percentages, with 24 gateways that stall for 40 to 300 ms, 30% of the time:

| Traffic | Fixed shares | Loans before | Now |
|---|---|---|---|
| Even, 87% of the quota | 0.5 | 6.0 | 0.7 |
| The same, with messages delayed by 50 to 150 ms | 0.6 | 23.8 | 2.2 |
| Even, 37%, delayed | 0 | 19.9 | 0.02 |
| 62%, with 30% of it on one gateway; a third of the gateways stall | 26 | 0.55 | 0.03 |
| The same, and all stall | 26 | 8.2 | 9.4 |
| 40 requests/s against a quota of 100 | 27 | 15.4 | 15.8 |

My first version ignored whether a request can wait at all, and refused 84% of the last row's traffic with delayed messages,
instead of 28%. Stalls of up to 1.5 s cost 21% with either scheme: a stalled bucket overflows, and the bound forbids keeping that.

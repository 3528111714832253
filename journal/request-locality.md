# Request locality

## The problem

Gateways and callers had no zone. With nine workers and three gateways in three zones, 58% of the requests went to a worker
in another zone. The goal is at most 10% of the request bytes while all is healthy, with no receipt later than before.

## Critical models

Two designs were considered. The first needs only the gateway's own zone: keep each slot's home as it is, and rank remote
slots after local ones. It was rejected on paper. Two thirds of the local slots would be another gateway's home, and start
with a random refusal rate. A remote slot must be able to overtake a local one that keeps refusing, so the local slots with
a high initial rate would never be tried, and never learn that they are idle.

The second, which is built, makes a slot's home a gateway of the slot's zone. The search and its cost are unchanged, and a
pool without zones hashes exactly as before. It needs every gateway's zone at every gateway, so the zone is part of a
gateway's registration in the policy. In the overflow, a remote slot counts as refusing 50 percentage points more often.

## Models on shared slots

`ZoneStrategy` runs the existing strategy twice, for the local and for the remote replicas. `LocalityTest` compares it with
the same pool without zones, in virtual time: 90 workers of 2 slots, 30 ms of compute, and equal delays on all links.

| Priority, gateways, load | Dispatches that crossed, without and with zones | p99 in ms, without and with |
|---|---|---|
| Critical, 3, 56% | 61%, 0% | 30.3, 30.3 |
| Critical, 18, 56% | 63%, 0.07% | 30.6, 30.6 |
| Standard, 6, 60% | 70%, 0.01% | 30.3, 30.3 |
| Bulk, 3, 90% | 65%, 0% | 59.6, 58.9 |
| Bulk, 3, 120% | 67%, 11% | 89.5, 87.3 |
| Bulk, 6, 120% | 67%, 21% | 102.4, 88.4 |
| Critical, all at one gateway, 56% | 63%, 42% | 30.3, 30.3 |
| Bulk, all at one gateway, 90% | 67%, 63% | 54.5, 60.0 |

Goodput was within 0.2% in every row. In the last two, one zone cannot hold the load, and about that share must cross.

The first version spilled whenever the local queues were full and a remote one was not. At 120% it had no locality at all:
65% crossed with three gateways, and 60% with six. A gateway refills the slot that it has just vacated, so once it had a
place in a remote queue it kept it. Now a remote replica gets an attempt only at queue position 0 or 1, while its own zone's
gateways queue deeper and so displace the others. What still crosses is probably the probes that follow when a remote
backlog report expires; their number grows with the gateways. Pausing all spillover after a busy reply was not tried,
because one overloaded zone would then hide an idle one.

On real processes, the nine workers of the first paragraph had 2% of 885 requests cross. With month-end's kinds of
model on six workers of 8 slots, each with a replica on every worker and about 60% of the slots busy, 2.4% of the bytes from
gateways to workers crossed. Tiny pools have little locality: `month-end-zones` at scale 0.03, with a shortened timeline on 4
saturated CPUs, had 51%, and `ledger-scale` on three workers 67%. There a zone has one or two receipt slots, some models
have no replica in it, and the invoices exceed the capacity.

## Small pools

`ZoneExperiment` runs `month-end-zones` in the simulator, and separated those causes. The table has the part of the bytes from
gateways to workers that crossed, before the surge and in it. Each row includes the second one's change.

| Design | 12 workers | 40 workers |
|---|---|---|
| Before (seed 1) | 27%, 35% | 8.2%, 8.1% |
| **Elastic replicas follow each zone's demand** (seeds 1 and 2; seed 1) | 21 to 24%, 33% | 6.7%, 4.4% |
| A bulk request leaves only when the local queues are full | 21 to 24%, 31 to 32% | Not run |
| A critical request takes any local shared slot before a remote exclusive one | 6 to 7%, 19 to 25% | Not run |
| **It takes only an idle one** (seeds 1 and 2; 1 to 3) | 6%, 16 to 27% | 0.1%, 3 to 6% |

I had expected placement to matter most. It ends the crossing of a model that has no replica in a zone, but most bytes were
receipts: 0.9 busy slots' worth of them find one exclusive slot busy 47% of the time, and two 17% (Erlang B). Preempting for
locality gained nothing over idle slots, and under uneven load it would take shared slots while the other zones' reserve idles.
The gateway judges a slot idle by its own attempts on that worker. Where other gateways share the worker it may preempt after
all, which is harmless, and spares a new dispatch mode. The change for bulk requests gained nothing, and was dropped.

On real processes, with 12 workers at the usual load on four shared CPUs, the share fell from 20.9% to 7.0% (one run each). In the
surge such a pool is 90% full, with six shared slots in a zone, and still misses the goal.

A pool of 20 workers whose CPUs other work had saturated, so that 5% of the receipts missed, still had 51% cross from the gateways, and 6% from the
proxies. The router counted 55 MiB from gateways to workers for 25 MiB of requests, and 1.2 times the requests in a healthy run. The rest is probably
[the probes of suspected workers](impaired-workers.md), which every gateway sends to every zone, and hedges. I did not count them apart. The first 51%
above was also measured on saturated CPUs.

A zone gets replicas of its own once its requests of the last minute fill `minSlots`, the existing limit below which a replica is
not worth a load. The alternative was to load when the crossed bytes exceed the artifact's size. That is right in money, but never
loads for inputs of 2 KB, and the goal is a share. The first version kept a zone's replica by its share of the last 2 s. At one
request a second that is often zero, so two models in a full pool displaced each other; retention now also uses the minute's share.

## Callers

A strict preference would blind `SlownessDetector`, which finds a gateway slow only by comparison: with one gateway in a
zone there would be no reference. So one call in 48 goes to another zone. At first, all gateways also got their turn while there was
evidence against a local one. That [sent half of the bytes across zones](bugs/stale-latency-reference.md) in `month-end-zones`.

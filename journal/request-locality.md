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
have no replica in it, and the invoices exceed the capacity; which of these weighs most was not measured.

## Callers

A strict preference would blind `SlownessDetector`, which finds a gateway slow only by comparison: with one gateway in a
zone there would be no reference. So one call in 48 goes to another zone, and all gateways get their turn while the evidence
against a local one exceeds what one sample can give. The second rule also refreshes a stale reference before it convicts a
healthy gateway. It has a cost: on a host whose CPUs were saturated, so that all latencies were erratic, 20% of the
proxies' bytes crossed.

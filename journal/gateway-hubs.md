# Heartbeats between gateways go through hubs

## Problem

Every gateway sent every other one ten heartbeats a second: 390 each with 40 gateways, and 15,600 in all. One hundred idle gateways saturated eight CPUs.
Quota entries were already linear, between one aggregator and its lenders. The heartbeats have four users:

| User | Needs |
|---|---|
| The lease by a majority | An echo from half of the gateways every 4 s, but only while the leader grants nothing |
| Loans | An echo every 650 ms between an aggregator and each lender |
| Critical quotas | To know within 200 ms that any share is unreachable |
| The detector of a slow gateway | Reports of three quarters of the peers, but only while this gateway lags |

## Options

| Option | Verdict |
|---|---|
| Slower heartbeats | Not built. Still quadratic, and loans limit the period to about 400 ms |
| One gateway relays all heartbeats in bundles | Not built. The messages are linear, but the bytes are not, and they all pass one routing thread: about 16 MB/s with 100 gateways. A relayed heartbeat also keeps a loan alive whose direct link is broken |
| Eight hubs watch the others and aggregate every quota | Built and dropped. It is linear whatever the traffic, but a model whose clients use one gateway then depends on a hub: `QuotaLoanTest` requires that gateway to be the aggregator, so that no other's failure refuses its requests. A first request also cost 152 entries instead of 81 |
| **Four hubs watch the others, and any gateway still aggregates** | Chosen |

A gateway is *quiet* while its last grant from the leader is under 1 s old, all four hubs report that they reach every share, it aggregates nothing, and it does not lag.
Two quiet gateways exchange no heartbeats, except that each sends one a tick to the next peer in turn, which keeps the links in use and the ports known.
Anything else makes a gateway send to all, and its first message gets an answer at once. A gateway of 0.4.0 never says that it is quiet, so it gets every heartbeat.

The protocols already allow for lost messages, so a heartbeat that is not sent cannot break the lease or a quota's bound. Without controllers the mesh is complete,
so P7 rests on the same messages as before; the switch takes at most 1 s of the lease's 4.

A quiet gateway that becomes a candidate wakes its peers while it asks the arbiter, and its collection of shares waits for them. Arbiters are hubs, because
quiet gateways know only those. Pools of up to eight gateways, and those whose hubs are 10 ms away or more, have no quiet gateways.

## Result

Messages per second between the gateways, in virtual time, seed 1. The first column is computed; quota entries came on top of it.

| Gateways | Heartbeats before | No aggregator | One aggregator | 200 quotas of 10 requests/s, spread over all gateways |
|---|---|---|---|---|
| 8 | 560 | 560 | 560 | 994 |
| 20 | 3,800 | 1,525 | 1,805 | 4,568 |
| 40 | 15,600 | 3,288 | 3,980 | **16,647** |
| 100 | 99,000 | 8,760 | 10,650 | Not run |

CPU time on real gateways was not measured. The random simulation, changed to have 12 gateways, 7 s without faults at its start and rarer faults,
violated no promise in 444 seeds. Its ordinary runs with nine gateways have hubs too.

## Mistakes

A lender spaced its token requests by the number of its sessions, which a quiet gateway has few of. `QuotaAccuracyTest` noticed the additional requests.

## What is still quadratic

The traffic is the number of gateways times the number that are not quiet. That is all of them during a fault, until a dead gateway's share has passed on,
and in a pool whose many small quotas make every gateway an aggregator. The second case needs the dropped option for quotas whose share is under one token.
A quiet gateway also learns of a dead one up to 100 ms later than before.

# Release 0.3.0 on separate machines

The code was frozen at 80825f6. Every run used `modelpool host SCENARIO --tls --protocol proxy --warm-up 20 --start-when-ready`, seed 1, once.
Partitions became pauses. The hosts were AMD EPYC virtual machines whose traffic goes through user-space tunnels on their own cores:
two cores for workers, six for gateways and generators, four for controllers and eight for the store. [Performance](../docs/performance.md)
has the results; this entry has what was behind them.

## The floor

A plain TCP sender on an idle host sent each payload twice in a row, to two of eight idle workers, and waited for one byte each time.

| Two hops, ms | p50 | p99 | With 30 ms of compute |
|---|---|---|---|
| 2 KiB (500 samples) | 4.3 | 6.5 | 36.5 |
| Receipt images, log-normal (2,726 samples) | 5.6 | 21.6 | 51.6 |

It has no TLS and no proxy, and its connections never idle, so it is a low estimate.

## Where the lean pool's slots go

In seconds 28 to 62 of `month-end-lean`, 720 cores were live, and the invoices got 538 of the 590 that the bound assumes.

| | Cores |
|---|---|
| Compute of results | 657.6 |
| Worker processes | 12.5 |
| All other busy time that is no node's: tunnels, kernel, harness, and the model processes beyond their compute | 36.7, on all 416 hosts |
| Withheld by the hypervisor | 8.8 |

These cover the 52 missing slots: with one core per slot, every other cycle comes out of a slot. On lightly loaded hosts of the next run, a
sample gave the worker 0.02 to 0.05 cores, the harness 0.01 to 0.03, the tunnel 0.01 to 0.03, and the kernel and the rest 0.03 to 0.06.
The next thing to try is hosts without tunnels, or four slots on five cores.

## Fault: receipts refused within their quota

`month-end-empty-disks`, with two gateways, refused 14 receipts as `QUOTA_EXCEEDED` at 750 of 900 requests/s. They fell within 50 ms, during the
second of two delays of about 100 ms that were 0.7 s apart. With 4,000 workers there were 4,818 such refusals.

One pause in virtual time did not reproduce it; two did. When callers leave a gateway, it still keeps its whole share, because its demand was
high until then. The aggregator has asked for everything, so it takes its own empty half for an exhausted quota.

| Remedy | Refusals in seven virtual-time cases (`QuotaOverdraftTest`) |
|---|---|
| None | 6, 2, 10 and 5 in four of them |
| The quota is not exhausted until every lender has answered | 6, 2 and 10: the lender had answered, before its pause |
| Each exhaustion begins with an overdraft of one share, not charged | 0, but a lasting overload was admitted 0.41 points above one central bucket (limit 0.1) |
| The same, charged as debt (**chosen**) | 0, and the accuracy tests pass |

The change acts only where a critical request would have been refused for its quota. None was in the other runs of 100 and 400 machines.

## Fault: a new leader with 4,000 TLS connections

With 4,000 workers, a new leader began to plan after 5 s with 1,316 of 3,800, and answered no status in the remaining 10 s. On one host, 9 of
15 workers had connected after 24 s. A controller closes connections beyond 256 handshakes, and each worker dialled again after 0.3 s on average,
so by arithmetic thousands of dials a second competed with the handshakes on one thread. Runs without TLS could not show that.

A failed handshake now doubles the spread of the next dial, up to 4 s. A refused or silent port does not: after a long outage, every node must still
find the new leader within its 3.5 s of discovery.

## 4,000 workers

`benchmarks/scale/month-end-failover.json --compute wait --size-scale 1/256`, with 16 workers on each of 250 two-core hosts, 40 gateways and 20 generators.
The second run has both changes above, and lasted 20 s longer. The small pools ran between the two, on the same hosts.

| | 80825f6 | With both changes | Four pools of 400 |
|---|---|---|---|
| Violated | P2, P3, P6 | P3: 3% of the quota refusals took over 100 ms | None |
| Receipts in time | 98.71% | 99.64% | 100% |
| Receipt p99 before the surge; of the run | 53 ms; infinite | 51; 125 ms | 44 to 47 ms in the run |
| Receipts refused within their quota | 4,818, all through the run | 523, in five seconds with faults | 0 |
| Receipts without a result in time, seconds 15 to 22 | 35,025 | 9,856 | 0 |
| Workers known when the new leader began to plan | 1,316 | 1,639 | |
| Receipt reserve seen whole after the leader's kill | Not in 15 s | 22.6 s | 1.4 to 3.5 s |
| Still to prefetch at second 0 | 94 GiB | 102 GiB | |

- **The quota change removed the refusals under steady load.** The rest of the difference may be the hosts: they withheld up to 62 and 44 cores.
- **The backoff did not cure the failover, so the handshakes were only a part of it.** 1,639 workers connected in 5 s. Then the leader began to plan, and for 16 s
  nobody connected; 3,772 of 3,800 had connected after 44 s. It ordered about 2,400 replica changes meanwhile. I infer that planning for the missing
  workers fills its loop; it was not profiled. Next: plan nothing while workers of the replicated directory are still joining, and bound the assignments per round.
- **The surge and the worker faults cost far more than in the small pools.** Every generator lost 14 to 20% of its receipts from second 15 to 22 of the first run, so it was
  no single host. The busy cores peaked at 700 of 896, and the generators' threads waited for a CPU 23% of the time, against 4 to 9%. A worker has 40 TLS links instead of 4. These causes were not separated.
- 0.2.1 had 88 ms at this size, without TLS, proxies or prefetching, on four-core worker hosts and six-core controllers.
- **Prefetching 170,000 copies loads the leader.** Its loop was 72% busy, in socket calls in all four samples, and a third to a half of the bytes arrived in 3.5 to 4.5 minutes.
  In the first warm-up three pinned replicas were lost, just as 50 unrelated hosts were removed from the network.

## Mistakes in the set-up

- A cold load generator sent its first 0.2 s as one burst, which loaded invoice replicas before the surge. The first traffic now rises over a few seconds.
- Ten pools of 400 were meant to run at once. Pools that shared a first host and a start time also shared a directory, so four completed.
- The first local dense run inherited an affinity of 12 CPUs, which left four for 400 workers. It violated P2 and P6, and says nothing about the tier.
- `policy-change` began with 103 GiB still to prefetch: beside 4,000 invoices a second, prefetches yield, and moved only 2 GiB/s in all.

## After the freeze

a8de2c1 adds four fixes to 80825f6: the overdraft and the backoff above, [timeouts that stop while a model waits for a CPU](cancellation.md), and
[a new leader that waits for its workers](leader-failover.md). The dense tier and the independent check were repeated on it; the runs on separate machines were not.
The release differs from a8de2c1 only in that a policy change ends the leader's wait.

# The loss of a zone at month-end

## Problem

`month-end-zones` stalls the leader's zone during the surge, cuts it off, and returns it with empty disks. Receipts must keep a p99 of 180 ms in
every second, and invoices must reach 90% of their new bound within 10 s. It had never run at full size.

## In the simulator

`ZoneExperiment` has the same pool, traffic and faults on the production cores, and a simple model of the proxy. A run of 100 workers takes under
a minute of one CPU. With 40 and 100 workers (four runs), the worst second's p99 was 90 to 105 ms, and invoices had 94 to 99.5% of the bound from
10 to 13 s after the cut. The simulator elects a leader at every stall, so it often cuts off another zone than the stalled one. That accident is
harder than the scenario, and showed that [impaired workers lost replicas without a successor](impaired-workers.md#replicas-without-a-successor).

With 12 workers, a gateway's share of the receipts' burst is 9 tokens, and some seeds refuse a few receipts in the second of the cut.

## At full size

400 workers on one machine of 32 cores, with `--compute wait --size-scale 1/256`. The build had the zone-aware placement of
[request-locality.md](request-locality.md), but neither the idle shared slots nor the fix of the callers' references.

| Run | Receipts in time; worst second's p99 | Invoice goals | Bytes that crossed before the first fault: from proxies, from gateways, between workers |
|---|---|---|---|
| 1 | 100%; 96 ms | Met | 52%, 8.4%, 0% |
| 2 | 100%; 96 ms | Met | 52%, 6.9%, 0% |
| 3 | 97.6%; infinite | Met | 46%, 5.0%, 0% |

After the warm-up, the store sent at most 1.13 copies of one artifact, in a run in which one zone returned with empty disks. A run of the
build before these changes is left out, because the host withheld a quarter of the CPUs' time from it.

The proxies' share had [one cause](bugs/stale-latency-reference.md). Run 3 lost receipts twice, and kept no logs:

- 206 were refused in the second of the cut, and 26 during a stall. I suspected the quota's overdraft, which is renewed only after a quiet
  second. But 72 simulated runs of the quota alone at the full rate refused none, also when the callers avoided a healthy gateway. The cause is
  not known.
- About 7,500 were lost in the 5 s in which the benchmark killed and restarted the zone's 135 nodes at once, on the CPUs of the workers that were
  serving. The load generator was late too. That points to the shared machine, which real zones do not have, but it is not proven.

With the callers' fix, one run at 9f05c9ff lost about 460 receipts in the surge's first second, because [all loads began at once](spare-process.md). One run at 88f313f2 met all six goals:
99.996% of the receipts were in time, the worst second had a p99 of 104 ms, and invoices got 3,306 and 3,387/s (goal 3,078). Before the first fault, 2.1% of the proxies' bytes,
1.6% of the gateways' and no artifact byte crossed zones.

## Reads of the store

Nine workers in three zones that load 32 MiB from empty disks read the store 7 and 8 times instead of 3, in two runs on CPUs that were saturated by other work.
In the second, the first peer of each zone missed the timeout of 600 ms, and two more fetches found the store four times faster than their peers. No byte crossed
zones. Both rules put a load's speed before locality, and were left as they are.

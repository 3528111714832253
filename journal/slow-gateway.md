# A gateway that is short of CPU time

At 4,000 workers, one gateway of 40 whose host withheld most of its CPU moved the receipt p99 from 66 to 137 ms
([real-machines.md](real-machines.md)). It stayed ready, and so kept its share of the receipts.

`benchmarks/gateway/starve.py` reproduces it: one gateway of four is stopped for 80 of every 100 ms.

## Options

| Option | Verdict |
|---|---|
| Report not ready | Built first: receipt p99 201 ms became 65 (one run). Withdrawn, because overload must never make a gateway unready |
| **The same verdict at `/v2/health/preferred`** | Chosen. The Java client follows it, and a load balancer can |
| `POLICY_STALE` for critical requests (last in 2310e60) | Withdrawn. It is all that reaches a client that follows only readiness, and it gave the figures for plain gRPC below. But in the black-box check, a gateway that had lagged once refused 696 critical requests in 36 s, although it could answer in time for part of them, and clients that do not fail over lost them all ([finding 14](independent-check.md)). A starved gateway still answers most requests in time |
| Each Java client times its gateways | Not built. It helps no other client, needs traffic, and cannot limit how many gateways all clients avoid together. It would also see a slow network path, which the lag does not |
| An absolute limit on the lag | Not built. An overload of all gateways would eject them all |

The lag comes from a timer of 10 ms. The coordinator's tick of 100 ms would run in step with a CPU quota's period, and miss it.

## What was wrong at first

- With an equal overload, every gateway compared its new lag with its peers' old reports, and all were ejected for a
  second. The test in virtual time found it. The comparison must now hold for three windows.
- Refusals followed the present lag. Under a cgroup quota they lowered it, stopped, and started again every few seconds.
  They then followed the peak of the ejection.
- Under a quota, an ejected gateway has no lag, so it returns. Detecting it again took 4.6 s, in which 3,200 receipts
  failed. For 5 s after a return, one slow window now suffices: 0.6 and 1.1 s in two runs.

## Result

The command of the next section with the Java client, and the starvation from 15 s after the gateway's start. Both commits ran at the same time.

| Receipts, seeds 1 to 3 | fa7abc0 | 36d16f9 |
|---|---|---|
| p99 | 90.2, 90.5 ms, infinite | 34.7, 35.4 ms, infinite |
| In time | 100, 100, 84.3% | 100, 100, 83.4% |

During the third pair, two other clusters started at a higher priority and saturated the machine for 10 s. Both runs violated P2, P3 and P6
in those seconds. Plain clients that follow only readiness gain nothing.

## Result with the refusals

`starve.py --output DIR -- bin/modelpool bench month-end-no-surge --scale 0.1 --compute wait --warm-up 20 --protocol P --seed S`,
cut to 40 s, with seeds 1 to 3. The four variants ran at the same time on a 32-core VM that was busy with other work. The
starvation began about when the warm-up did, so the 4 s of detection are not in these figures. Without starvation the p99 was 38 ms.

| | f9d8cd8 | 18186b7 |
|---|---|---|
| Plain gRPC: receipt p99 | 188, 187, 197 ms | 108, 102, 109 ms |
| In time | 97.5, 97.4, 96.2% | 100% |
| Violated | P2 and P6 in all | None |
| Java client: receipt p99 | 108, 164 ms, infinite | 74, 55, 63 ms |
| In time | 99.7, 99.2, 98.0% | 100% |
| Violated | P2 and P6 in one | None |

In one quieter run, the Java client's p99 went from 92 to 40 ms. Plain clients stay above 100 ms, because they return to the
gateway after each readiness probe, and their other models gain little (p99 186 to 194 ms became 171 to 173).

**A sudden, hard limit still violates P2 and P6.** With a cgroup quota of 8% of a CPU under 750 receipts/s, 85 to 87% of
the receipts were in time before, and 95 to 98% after (gRPC, two runs; the machine's load average was over 100, and caused
failures of its own). Detection takes 4 s, longer if the peers lag too, and the gateway then still has to read its backlog.

No gateway was ejected wrongly in these runs, nor in `retry-storm` and `gateway-failure` at scale 0.1 (one run each).

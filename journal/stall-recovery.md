# Recovering the service time after a stall

One of three dense `month-end` runs refused 64,162 receipts with `NO_CAPACITY`. The machine had stalled around second 21, and
the pool had its replicas throughout. Only the run's summary was kept, so the cause is inferred.

A gateway refuses a request whose deadline is shorter than the measured mean service time, and lets one request per second
through to measure again. A stall makes every request in flight slow at once, which lifts the mean above the deadline although
each sample's effect is bounded. The mean is a moving average over 32 samples, and at one sample per second it then takes most
of a minute to come down.

| Virtual time: 500 requests/s, 30 ms, deadline 180 ms, service time 800 ms for half a second | Success from 3.5 s after the stall |
|---|---|
| The measurement is one more sample | 0.2% |
| **The measurement replaces the mean** | 100% |

`AdmissionTest.serviceTimeInflatedByAStallRecoversWithTheNextMeasurement` is this case. A gateway then still refused a model for
about a second after such a stall, which was [fixed later](bugs/refusals-after-stall.md).

## A stall of the whole machine

At 77d5cac, one dense `policy-change` run (seed 3) violated P1, P2, P3, P6 and P7, with 74.6% of the receipts in time. Only its summary
was kept. The load generator itself was 19.5 s late at p99, though it has CPUs of its own and waits for no reply, and the virtual
CPUs waited 102 s for their host in that run and the one before it. That points to the host, but the pool might also have stayed down after a shorter stall.

To tell the two apart, real-time spinners took every CPU from a dense pool at 4314282, which left it about 5%:

| Stall | Receipts are served in full again after | Replicas before and after |
|---|---|---|
| 2 s | About 1.5 s | 679, 790 |
| 20 s | About 1 s | 791, 1,200 |

That run had the same signature: 76.2% in time, a generator 10 s late, more memory, and P1, P2, P3 and P6 violated, P1 through replies later than
5 s. So the pool does not stay down. The planner does take the backlog for a surge and fills the pool with replicas, which then stay until their room is needed.

Seed 3 then ran once at 4314282 and three times at 3cd8fd3, and held every promise each time. **The cause of the collapse is not established.** One of
those runs lost 4.8 cores to the hypervisor, against 0.6 in the collapse, and only missed its p99, so stolen time alone does not explain it. Nor does
the experiment explain all of the memory: the nodes' PSS, extrapolated from 16 workers, rose by 27 GiB in the collapse and by 6 GiB here. A stall of the
disk or of memory, which is not counted as stolen time, would fit the late generator. Keep the output directory of the next such run.

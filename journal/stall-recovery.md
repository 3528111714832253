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

`AdmissionTest.serviceTimeInflatedByAStallRecoversWithTheNextMeasurement` is this case. A gateway can still refuse a model for
about a second after such a stall. Not tried: ignoring samples that overlap a pause of the worker.

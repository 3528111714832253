# Outcomes that vary between runs of one build

## Problem

CI runs once, so a test that fails in one run of a hundred can block a release. This entry covers the suites of `api`, `core`, `simulator`, `gateway`, `client`,
`proxy`, `cli` and `bench`, the system tests and `run.py --short`. All runs had six CPUs of a shared virtual machine.

## Tests in virtual time

Their seeds are fixed, except that of one property in `RequestHeadTest`, which now has one. `QuotaFaultTest` was suspected of seeds that follow the commit. It has none:
its outcome changes only with the order of the simulation's events ([bugs/quota-refusals-after-gateway-fault.md](bugs/quota-refusals-after-gateway-fault.md)).

That leaves iteration orders, which the JVM varies for `Set.of` and `Map.of`, and for keys with an identity hash code, such as enums and protobuf messages.
Repeating the suites would find only the likely cases. They ran once instead on a JDK whose collections were patched to report every iteration of that kind.
It reported about 30 places. Most compute a sum, a filter or a predicate. In three, the order reached the simulation, and it is fixed now: the cancellations
of `Prefetches`, and the rates of one test each in `PackingTest` and `PlannerDemandTest`. None of them was seen to fail.

## Tests in real time

| Method | Result |
|---|---|
| CPU contention of about two to one | [One race in `DispatchChannelTest`](bugs/dispatch-test-races-with-pipe.md). No system test failed, apart from `BenchTest`'s `smoke`, which is meant to run alone |
| A JVMTI agent that suspends random threads for up to 300 to 900 ms | No failure, before or after the changes below. The expectation that it would find the most was wrong: a stall must hit a window of microseconds |
| Reading | The following three, none of which was observed |

- The client and the proxy avoid a gateway after 25 ms of silence, and many of their tests assume that a live gateway is not avoided. A stopped clock would have made the tests of
  avoidance impossible, and larger thresholds would not test the shipped ones. They now measure silence on `ResponsiveClock`, which advances only while the live gateways' loops run.
- `kill` returns before a process has stopped for `SIGSTOP`, so a paused follower could still confirm a read. The system tests now wait for the stop of every thread.
- [A restarted cluster did not reserve its ports](bugs/restarted-cluster-loses-ports.md).

`run.py --short` failed P6 once, beside three other clusters on the six CPUs, where a model process took 7 to 30 s to start. P6 allows 10 s for a reserve after a fault. In the three passing runs
that were measured, the reserves were whole at most 2.4 s after each partition. The check therefore runs alone ([test-schedule.md](test-schedule.md)).

## What remains

`smoke` requires 99% of the quota refusals within 100 ms, and 99% of the receipts within 1 s, so heavy stolen time can fail it. The fault tests on real processes fix their faults, but not their timing.

## A test that passed by its own timeout

`ProxyTest.dropsUnreadResultsInsteadOfHoldingThemAll` failed once in a full run. It waited 30 s for 100 of 200 calls to end, but since the buffers have shares for each model, only 30 are dropped.
It had always taken 30 s, and passed because the HTTP client's own 30 s timeout ended the other calls a few milliseconds earlier. It now sends 400 calls, requires the proxy's own reply for 200, and takes about 3 s.

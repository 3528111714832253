# A process's own pauses

## Problem

A failure detector that wakes from a pause sees every peer as silent, although the replies are in its sockets. Release 0.2.1 had nine
detectors of that, each with its own threshold; several counted timer ticks.

## Options

| Option | Outcome |
|---|---|
| One clock with a timer of its own, which advances by at most two periods between readings | The first version. Routing's timeouts of a few milliseconds needed a period of 1 ms. A wake-up cost 20 to 40 µs on a VM, 2 to 3% of a CPU in every gateway, and the other owners woke twice per period |
| That timer only while a timeout is pending (97088bb) | Free when idle, but a gateway under load always has one pending |
| Each timeout as two halves | Not built. A pause in the second half is missed, and an answered request could still wake the thread |
| **A clock without a timer, and for timeouts their own lateness** (7295287) | Chosen |

Every detector but routing's already has a periodic check, and reads `PauseAwareClock` there: the planner, the leader's sessions, the link to the leader, quotas,
fetches and uploads, the worker's watchdog, a program's monitor and the Java client. Routing uses `PauseAwareScheduler`, which extends a timeout once if its timer fires
over 1 ms late. That is close to the rule of 0.2.1, which I had replaced too early. It misses a pause that ends just before the timeout is due, which costs a needless hedge at most.

## Result

`benchmarks/dense/run.py month-end --scale 0.1 --compute wait --size-scale 1/256`, one run each on nine CPUs of a shared machine: the four gateways used 1.13 cores at 3f813fa
and 0.92 with this change, and the receipt p99 was 34.3 and 34.1 ms. The second build also had changes to the front end, so this is an upper bound on the gain.

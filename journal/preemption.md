# Preempting shared slots

## Problem

A reserve only ordered the queue. Beside bulk requests of 100 ms, a 20 ms request had a p99 of 120 ms; beside requests of 5 s, small
models that used 40% of their reserve missed 30 to 44%.

## Mechanism

`benchmarks/worker/preemption.py`: one worker on two CPUs, saturated by 100 ms requests, with ten 20 ms requests a second. Both burn
thread CPU time. Three runs of 40 s, with the variants side by side on rotating CPUs of a machine whose other cores were overloaded.
The client's latency includes about 4 ms for the gateway and a new connection.

| The bulk request is | p50, ms | p99, ms | Useful CPU time |
|---|---|---|---|
| Waited for (0.2.1) | 58.5, 63.4, 60.8 | 122, 119, 120 | 97.7 to 98.5% |
| At nice 19, with spare slots | 26.9, 27.3, 26.8 | 54, 49, 49 | 97.1 to 98.1% |
| In `SCHED_IDLE`, with spare slots | 25.2, 24.6, 25.0 | 49, 51, 54 | 96.5 to 97.6% |
| Suspended (**chosen**) | 25.7, 25.9, 25.9 | 36, 41, 36 | 97.1 to 98.3% |

Run as `nobody`, suspension gave a p99 of 35 ms (one run). I had expected priorities to be as good, as they are on one CPU. Their tail is probably two small requests that share one CPU, which
I did not trace. They also cannot express a guaranteed share: an unprivileged process can lower a priority but never raise it again.

A first series put the gateway, the controller and the clients on the worker's two CPUs. They took 30% of the time at a higher priority
than the models, and suspension looked worst, at 179 to 206 ms against 92 to 122 ms. I changed the rig and did not look into that order.

`SIGSTOP` stops a whole process, but usually only one of a replica's requests is preempted.

| Option for one request of several | Why not, or why |
|---|---|
| `ptrace` on its thread, or a signal handler that blocks | The thread may hold the allocator's lock or delay a safepoint, and nobody knows which thread of a foreign program has the request. Not built |
| Stop the whole process | Idles the slots that its other requests hold. Not built |
| Bind the thread to the CPUs of the replica's other requests (**chosen**) | Affinity is reversible without privileges. The replica gets exactly one CPU for each slot that it holds |

A `wait` model gets a frame that stops its timer instead, and no signal.

## Order

Replicas rank by claim (overdue, within the reserve, beyond it), then by priority, then by recent slot time. `PreemptionTest` floods four
models with requests of 1 ms to 5 s and checks every share in every interval of 3 s.

- **All shared slot time counts against a reserve,** and debt is forgiven beyond 100 ms of the share. Before, only starts that were marked as
  reserved counted, so a saturated model with 1.75 of 2 slots was within its reserve most of the time, and nothing could have preempted it.
- **Priority decides among reserves,** so that a small model preempts a long bulk request although both are within theirs. By itself that
  lets a share of 0.9 with a second of credit starve a share of 0.1 for 9 s. Hence the overdue claim, for a replica that is 50 ms behind.
- **My first version floored that lag at zero.** A share of 0.09 then took both slots for a quantum each time that it had waited for one,
  and a share of 1.5 got 3,930 ms of its 4,500. Now a replica can be ahead.
- **Exponentially decaying slot time was unfair:** a 40 ms model got 7% more than a 10 ms one. Now the differences are exact, and bounded at 200 ms.
- **A request of under 50 ms is preempted only by a higher priority.** Otherwise a bulk reserve would add 100 ms to a receipt on a shared
  slot in order to gain at most 30 ms. A test covers it; its gain under load was not measured by itself.

## Result

On 20 workers with `wait`, beside a 12x surge of 5 s bulk requests, none of 1,235 small requests missed, and their p99 was 27 ms (one run).

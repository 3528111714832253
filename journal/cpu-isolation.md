# Keeping other work off a critical model's CPU

A receipt burns 30 ms on a two-core worker that also runs invoices, hashes 2 GiB artifacts and starts JVMs. Without isolation its time doubles. The same code must also be right when 400 workers share one set of CPUs.

## Measurement

`taskset -c 2,3 benchmarks/worker/run CpuIsolationBenchmark NICE 2` runs on two CPUs. It times 100 critical requests alone, and then 400 while a bulk model saturates the shared slot and a loader hashes and loads 2 GiB without a break. There were three runs of each row, on a virtual machine that other work was using: alone, p99 ranged from 34 to 42 ms, and p50 was 32 ms.

| Mechanism | Busy p50, ms | Busy p99, ms | Bulk requests/s | Hash and load, s |
|---|---|---|---|---|
| None | 59.9, 60.6, 60.7 | 80.7, 86.2, 82.8 | 7.3 to 7.8 | 2.2 to 4.3 |
| Nice 10 | 35.2, 35.0, 34.9 | 41.8, 41.1, 42.8 | 5.3 to 7.1 | 2.0 to 6.7 |
| Nice 10, 4 ms slice | 34.9, 34.8, 35.0 | 39.0, 41.1, 41.0 | 3.5 to 6.5 | 1.8 to 5.2 |
| `SCHED_IDLE` | 31.4, 31.4, 31.3 | 37.2, 37.8, 37.3 | 4.8 to 5.3 | 2.9 to 4.4 |
| Affinity, nice 10 | 31.3, 31.5, 31.4 | 39.8, 42.5, 40.7 | 4.6 to 4.7 | 4.0 to 4.7 |
| Affinity, nice 10, 4 ms slice (**default**) | 31.4, 31.3, 31.3 | 38.3, 40.1, 39.6 | 4.6 to 4.7 | 3.5 to 4.4 |
| Affinity, `SCHED_IDLE` | 31.5, 31.6, 31.5 | 37.0, 38.3, 38.3 | 4.1 to 4.4 | 3.9 to 5.6 |

For the default, busy minus alone at p99 was 0.9, 4.7 and 3.6 ms. The rows with a slice ran a quarter of an hour after the others, not alternately.

- Priority alone removes most of the interference. What remains at p50 is nice 10's share of a contended CPU, a tenth.
- Affinity removes that too. It costs the other models the idle quarter of the exclusive CPU, which is what "never lent" means.
- I expected the longer slice (Linux 6.12 lets a waking thread with a shorter slice preempt) to match `SCHED_IDLE`. It gained about 1 ms, which is near the noise. It stays because it is a field of the same system call.
- `SCHED_IDLE` is best by 1 to 3 ms, but any other busy process then starves every non-critical model: a loader in that class hashed 4 MB/s on a busy core. That is a bad default for a laptop or a CI machine, so `auto` takes it only for a worker that has a scheduling group of its own (below).

## On a cluster

`bin/modelpool bench benchmarks/worker/burn-surge.json --compute burn --size-scale 1 --warm-up 5`: five two-core workers, 30 receipts/s, and an invoice surge that loads three real 2 GiB replicas. One run, on the shared machine.

| | Result |
|---|---|
| Receipts | 919 of 919 in time; p50 33.3 ms, p99 41.9 ms |
| Slowest receipt of each second, before the surge | 37 to 43 ms, and 60 ms once |
| The same during the surge and its loads | 35 to 45 ms, and 87 ms once, in the surge's first second; I did not find the cause |
| Fetch of 2 GiB on the shared CPU | 4.1 to 4.4 s |
| With 3 s of `load_ms`, against the limit of 4.7 s | 7.1 to 7.4 s, or 1.51 to 1.57 times; the goal of 1.5 is missed |

Receiving, hashing, writing and forwarding 2 GiB share one CPU, on which hashing alone takes 1.3 to 1.6 s. Lending the exclusive CPU to the load would shorten it, at the receipts' expense.

## The burn tier, with and without a surge

`month-end` and `month-end-no-surge` with `--scale 0.025 --compute burn --size-scale 1` at 37229e4, on the 32-core machine while builds ran beside them. Receipt p99 is over the attempts from second 15 on.

| Seed | Surge | No surge | Difference (goal 10 ms) | 2 GiB fetches of the surge |
|---|---|---|---|---|
| 1 | 54.0 ms | 39.5 ms | 14.5 ms | 7.6 to 14 s |
| 2 | 52.4 ms | 39.6 ms | 12.8 ms | 21 to 33 s |
| 3 | 63.0 ms | 51.6 ms | 11.4 ms | 23 to 26 s |

Both this goal and the 4.05 s that the time to ready leaves for a fetch are missed. `month-end` also kills one of the four receipt replicas, so the difference includes queueing. The fetches were limited by the first touch of memory on this virtual machine and by the pacer (`huge-pages.md`). Seed 3's run without a surge was stopped by a timeout after its last request, so its figure comes from its history and it has no report.

### Without the faults

The same on ten two-core VMs with `modelpool host`, at about 2f8652e (with prefaulting on every worker), unless marked. Receipt p99 from second 15 on:

| Seed | `month-end-no-surge` | `month-end-no-faults` | The same at f9d8cd8 | `month-end` |
|---|---|---|---|---|
| 1 | 47.8 ms | 74.4 ms (+26.6) | 72.2 ms | 80.3 ms (+32.5) |
| 2 | 49.9 ms | 80.7 ms (+30.8) | 70.1 ms | Void: I trained caches on the hosts meanwhile (125.6 ms) |

The faults are the smaller part, and **most of the difference is queueing, not interference**. After the loads have ended, the p99 is
still 66 to 71 ms. Without a surge, receipts overflow into idle shared slots; with one, they have their four exclusive slots, and a
simulated queue of four servers at 75 requests/s and 31 ms waits 28 ms at p99. With eight or forty servers it does not wait. At 100
workers, a full pool costs 5 ms, and the transfers 25 ms more (`real-machines.md`).

## Other sessions and kernel threads

The full tier's receipt p99 was about 100 ms during transfers and 74 ms with both cores busy. The measurements above had no competitor outside the worker's session, and those machines have several: the tunnel process, the kernel threads that feed it, and a memory monitor. Linux divides a CPU between sessions first, so a receipt got half of its CPU against any of them, whatever its nice value.

The rig was 20 two-core VMs under `modelpool host`, with the scheduling of the running processes changed every 7 to 17 s. A cell is the median over those seconds of each second's receipt p99, and after the slash the time that a receipt's thread waited for its CPU as a share of the time that it ran (`schedstat`). One pass each unless a cell has several values.

| Mechanism | Both cores busy, 8 replicas | The same with [huge pages](huge-pages.md), 14 replicas | During 2 GiB transfers, 14 replicas |
|---|---|---|---|
| Nice 10 (the old default) | 75 ms / 6 to 15% | 47, 52 ms / 4% | |
| `SCHED_IDLE` | 62 ms / 3 to 7% | 50, 49 ms / 2% | 84, 77, 117 ms / 22 to 61% |
| Nice 10, raised session and critical threads | 60 ms / 3 to 7% | 50 ms / 3% | |
| `SCHED_IDLE`, raised session and critical threads (**chosen**) | 53 ms / 2 to 5% | 48 ms / 2% | 57, 63, 113 ms / 4 to 13% |
| `SCHED_FIFO` for the receipt's thread | 71 ms / 0 | | |
| The same with `SCHED_IDLE`; and with the event loop in `SCHED_FIFO` too | 68; 67 ms / 0 | | |
| `SCHED_IDLE`, event loop bound to the shared CPU | 68 ms / 4 to 7% | | |

The first two columns are not comparable: 8 replicas at 150 requests/s also queue. The 113 and 117 ms are the first seconds after the rig deleted a 2 GiB file and killed its process to force a fetch; a real surge on the same rig began with 58 to 63 ms.

- **With huge pages, the session's weight is what counts, and only during transfers.** The network path then needs about 0.7 of a CPU. Fetches were no slower with the higher weight (15 to 27 s in both orders).
- **Real-time priority was a wrong guess.** The receipt never waits, but the kernel still wakes the event loop on its CPU, which then waited ten times as long as it ran. Raising the loop too did not help, probably because the tunnel then waits in the same way.
- **Smaller receive buffers** on the four swarm connections shorten the queue that requests share. Against automatic sizing (55 to 62 ms, fetches of 16 to 25 s), 512 KiB changed nothing, 128 KiB gave 52 to 58 ms and 21 to 38 s, and 64 KiB gave no gain and 25 to 41 s. A fixed size would also cap a fast link, so it was not kept. Pacing by CPU pressure was not built: the tier's scale-out goal leaves only a quarter of slack.
- **A slow processor does not stretch the synthetic 30 ms**, which is thread CPU time: the median was 30.2 to 31.9 ms on every VM. A real model would differ.

The worker changes only a session that it leads, because the weight belongs to every process in it, and only while it has an exclusive slot. A raised weight needs `CAP_SYS_NICE`; without it, the service manager must set the cgroup's weight. That path was not measured.

## Decisions

**Affinity only when the worker has exactly one CPU per slot.** A worker cannot see whether it owns its CPUs. With more CPUs than slots, as in the dense tier, binding would make 400 workers pile onto a few CPUs. Small clusters on a two-core machine do match the rule while sharing, so the CPU of slot 0 varies with the worker's id.

**Loads rank equally with shared compute instead of taking a slot.** Holding a shared slot for a whole load would idle it for the 3 s of `load_ms`, in which the CPU does nothing; ranking loads lower starves them on a saturated worker. At equal rank a load takes half of a busy shared CPU, and only while it computes. The slot-holding design was not built.

**Priorities are set once and from outside.** An unprivileged thread cannot raise its priority again, so a process cannot start low and be promoted. A critical model's process is therefore never lowered, and only its affinity moves: onto its exclusive slot for the load, and then its compiler and collector threads move to the shared slots. The worker's own compiler threads are treated as loaders; that change came after the table.

**Autogroups** make priorities meaningless between sessions, so model processes stay in their worker's session.

## A failure that the priorities caused

The first hang detector killed a process whose request had run for 2 s. In a run at load average 500, the workers' loops kept ticking at normal priority while their models starved at nice 10, and all eight replicas of a model were killed within a second; the checker reported P6. Replacing a starved process only adds work. Now a process with a runnable thread is charged just the CPU time that it got, so a blocked or spinning one still times out and a starved one does not.

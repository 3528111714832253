# Thirty minutes of random faults

`bin/modelpool bench soak --scale 0.05 --compute wait` at 20384b7: 20 workers, 4 gateways, 98 faults on every role, 17
changes, 686,050 requests. The machine was shared, with 25 of its 32 cores busy on average.

| Promise | Result |
|---|---|
| P1, P2, P3, P5, P6, P7 | Held. 1,087 requests of plain gRPC clients were lost with a failed gateway |
| P4 | **Reported as violated**, in samples that showed a worker at revision 0 |

Receipt p99 was 40.0 ms, and 99.73% were in time. The misses are mostly requests in the hands of a paused or partitioned
gateway, which only the Java client rescues.

Memory (MiB of PSS), threads and file descriptors per node:

| Second | Controller | Gateway | Worker | Store |
|---|---|---|---|---|
| 301 | 180, 33, 131 | 425, 14, 136 | 56, 18, 120 | 79, 20, 103 |
| 901 | 152, 32, 125 | 425, 14, 136 | 56, 18, 120 | 68, 20, 103 |
| 1,501 | 185, 34, 137 | 423, 14, 138 | 57, 18, 120 | 73, 20, 103 |
| 1,791 | 179, 32, 131 | 424, 14, 137 | 57, 18, 120 | 75, 20, 102 |

They are flat, but the faults restart nodes, so few processes lived for the whole run.

## The P4 report

A new leader took a worker's revision from its first message after the hello, and until then listed it as live with
revision 0 and no replicas. That the workers themselves had the revision is an inference from the code: a node never goes
back to an older one. The status now lists a worker only from its first report (`PlannerReserveTest` covers it). The checker is unchanged.

The dense `policy-change` showed the same defect as violations of P4 and P6 at 9b423e3 (receipt p99 38.4 ms, worst second
105 ms). At 5c9b849, with the fix and on another machine, it held all seven promises (44.1 and 166 ms).

## Two more runs

The same command, with a raised scheduler weight, on a machine with about 21 of its 32 cores busy. All seven promises
held in both.

| Commit, seed | Requests | Faults | Receipt p99 | In time | Receipts refused | Lost with a failed gateway, all models |
|---|---|---|---|---|---|---|
| d339869, 1 | 686,236 | 98 | 38.8 ms | 99.72% | 13 | 1,193 |
| a73f45f, 2 | 687,937 | 94 | 39.1 ms | 99.75% | 0 | 1,115 |

Both miss the scenario's goal of 99.9% in time, because plain gRPC clients lose what a paused or partitioned gateway
holds. The 13 refusals followed two pauses of a gateway, which `gateway-recovery.md` then addressed. Nearly all of the
small models' 86 quota refusals in the first run came within 2 s of a gateway's recovery.

From second 302 to 1,792 of the first run, a controller went from 182 to 173 MiB, a gateway from 405 to 413, a worker from
49 to 50 and the store from 72 to 75. Threads and descriptors stayed within 2 and 3.

## Does memory leak?

No. In a soak at 8661dc6, the mean controller went from 160 to 198 MiB between minutes 5 and 30, and the mean gateway from 407
to 446. The means hide that faults replace the processes. At f9d8cd8, two soaks (seed 3) ran on idle eight-core VMs with native
memory tracking, and every two minutes `jcmd` read each process and forced a full collection. In one, the random faults spared the
controllers and gateways, so that they aged for 30 minutes. All promises held in both.

| MiB, at age 5 / 29 minutes | PSS | Live heap | Direct buffers | Code and metaspace | Freed, but kept by glibc |
|---|---|---|---|---|---|
| Leader | 190 / 196 | 14.6 / 14.8 | 22.5 / 23.0 | 54 / 55 | 8 / 23 |
| Follower that never led | 158 / 159 | 10.9 / 11.0 | 21.2 / 21.2 | 37 / 37 | 20 / 20 |
| Gateway (the other three are within 7 MiB) | 387 / 388 | 9.7 / 9.3 | 2.6 / 2.6 | 36 / 37 | 29 / 29 |

- **A controller grows once, by about 40 MiB, when it first leads**, mostly for the classes and code of the planner and the admin API.
  With faults, all three have led by minute 30: 198 MiB in this run too. The leader's only growing class is its bounded list of
  placement events.
- **A gateway that restarts under load is up to 35 MiB larger**, from its first minute on: 382 to 422 MiB against 385 to 400. The difference is
  free memory in glibc's arenas (up to 59 MiB), most likely the JIT compiler's scratch space. No gateway grew by more than about 10 MiB after
  its second minute. The 446 MiB did not recur.
- Periodic trimming (`-XX:TrimNativeHeapInterval`) could return those 20 to 59 MiB. It holds the allocator's lock meanwhile, and
  the memory is bounded, so it was not tried.

The forced collections keep the old generation from filling. Without them a controller may touch up to 70 MiB more of it before
its first full collection.

These VMs also exposed two defects of local clusters: namespaces inherited `arp_ignore=1` and were unreachable, and ports were
chosen inside an ephemeral range that began at 16384.

## Seed 4, without forced collections

At 6c6f393, on an idle eight-core VM: 686,930 requests, and all seven promises held. Receipt p99 was 38.1 ms, and **99.73%** were in time
(goal 99.9%); 1,552 requests of all models were lost with a failed gateway.

| Second | Controller | Gateway | Worker | Store |
|---|---|---|---|---|
| 302 | 176, 34, 133 | 409, 14, 139 | 43, 19, 113 | 73, 18, 104 |
| 902 | 195, 37, 147 | 415, 14, 139 | 43, 19, 114 | 70, 19, 105 |
| 1,502 | 181, 33, 138 | 420, 14, 136 | 44, 19, 114 | 68, 18, 105 |
| 1,792 | 168, 32, 146 | 420, 14, 140 | 44, 19, 114 | 71, 19, 104 |

The oldest gateway went from 418 MiB at an age of 2 minutes to 422 at 22. The oldest controller had 198 MiB after 19 minutes.

At 4314282, seed 5 on eight cores of the 32-core machine held all seven promises too, over 686,148 requests, with 99.74% of the receipts in
time and the same flat figures.

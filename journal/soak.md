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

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
back to an older one. The status now lists a worker only from its first report (`PlannerReserveTest` covers it). The checker is unchanged. The 30-minute run was not repeated after the fix.

The dense `policy-change` showed the same defect as violations of P4 and P6 at 9b423e3 (receipt p99 38.4 ms, worst second
105 ms). At 5c9b849, with the fix and on another machine, it held all seven promises (44.1 and 166 ms).

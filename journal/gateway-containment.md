# Containing clients at the gateway

One event loop serves every model, so one client can take its memory or its time. Figures are single runs on a 32-core VM
that was shared with other work.

## When to admit

Since 0.3.0 this holds only for bodies up to 32 KiB: [gateway-isolation.md](gateway-isolation.md).

Admitting at the headers would refuse large floods sooner, but a slow sender would hold a quota token and capacity, and the
`timeout` parameter is in the body. So admission follows the last byte, and precedes the decoding of tensors. Until then
a request costs only buffer bytes, which have their own budget.

## Memory

A fixed limit per model either wastes memory or lets a few models take all of it. `BufferBudget` uses the dynamic
threshold of shared-buffer switches: a model may hold twice what is still free. Small and large calls have separate pools,
so a flood of large requests does not even block small ones for the same model.

| When an upload reserves | Problem |
|---|---|
| All of it, when announced | Three clients that announce 64 MiB and send nothing block a model. Not built. |
| As bytes arrive (the first version) | Congestion collapse: of 512 concurrent 4 MiB uploads, 0.0 to 0.2% succeeded, because each ran out halfway. The tests had sent uploads one after another, and missed it. |
| Up to 64 times what has arrived (chosen) | A 4 MiB upload holds all that it needs after 64 KiB, and those that do not fit are refused at that point (`ContainmentTest`; the 512 uploads were not timed again). A stalled one loses its reservation 1 s after another request needs it. |

After floods of 60 MiB, 12 MiB, 4 MiB and 30 KB requests on up to 8,192 streams, the front end alone had peaked at 704 MiB
resident, 288 MiB of it the pre-touched heap.

A review for heap that no budget covered found three cases: 8 KiB of tiny HTTP headers become about 300 KB of objects,
each stream kept its `authorization` header, and reflection replies waited for clients that never read. Each has a limit.

## Time

With level-triggered epoll, a loop iteration reads every ready connection, so 1,000 flooding connections at 20 µs put 20 ms
between two reads of a quiet one. `ReadScheduler` gives reads that bring refusals or large bodies 0.5 ms per iteration;
the connections beyond that stop reading and resume in turn. The first version stopped a connection after every read, and
`epoll_ctl` showed in the profile (over 4%), so a turn is now four reads. That has a cost: at saturation the flood's own
refusals have a p99 of 22 ms, against HAProxy's 9 ms, and a p50 of 0.5 ms against 5.8 ms.

`run.py interference`: a critical model at 500 requests/s on two slots, with no compute time.

| Beside | p50 ms | p99 ms |
|---|---|---|
| Nothing | 3.3 | 8.7 |
| gRPC refusals, 64 connections, 131,000/s | 4.3 | 12.5 |
| REST refusals, 1,024 connections, 27,000/s | 4.5 | 16.3 |
| 4 MiB gRPC, 108/s | 4.8 | 12.9 |
| 4 MiB REST binary, 120/s | 4.1 | 12.1 |
| 4 MiB REST JSON, 78/s | 3.5 | 15.3 |

The same floods were not measured without the scheduler, so its own gain is only the estimate above.

## Traps in Netty

- By default, a server closes a connection after 200 stream resets in 30 s. Clients whose deadlines expire exceed that.
- `writeHeaders` with END_STREAM changes the stream's state before it returns. A check after it missed the reset of a
  client that was still sending, and each early refusal held its stream for 30 s. A slow test gave it away.
- Decoders request another read when a read produced no message, even with `autoRead` off. `RestConnection` overrides
  that; otherwise pipelined requests would accumulate without bound.

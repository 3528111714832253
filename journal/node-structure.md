# One event loop per node, and how local clusters are started

## Problem

The dense tier puts 400 workers and 1,200 model processes on one machine with 32,768 process ids and a 48 GiB goal. An
idle core on that machine takes tens of microseconds to wake (a C echo server cost 36 µs per paced request), so each
thread hop on the request path costs more than the request's own work.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Threads in a node | A loop per core with shared routing state; one loop | One loop. The state machines need no locks, the simulator runs them unchanged, and a request has no hop. Not built: a multi-loop gateway. The cost is that one gateway uses one core, and throughput grows by adding gateways. |
| Message encoding | Hand-written binary headers; protobuf header and raw payload | Protobuf header. It can evolve, and the payload is never parsed by the link. Hand-written headers were not built. |
| Large payloads | A second connection; fragments | Fragments of 64 KiB with `TCP_NOTSENT_LOWAT`. A second connection does not help with a large reply to a small request, and doubles the mesh. |
| Replica readiness | Through the leader; from workers directly | Directly. Routing then does not depend on the controllers, and a new replica gets traffic one hop sooner. |
| Expiry of queued work | Relative timeout; deadline on the worker's clock | The worker's clock. A relative timeout restarts when a paused worker finally reads its socket, and would start expired work. |
| Partitions | Bridge and packet filter; router namespace and blackhole rules | Router. 300 workers resolving new peers at once would broadcast to 400 bridge ports each, and nothing on the host needs to change. |
| Starting nodes | `ProcessBuilder` for each; one shell in a new session | The shell. The JDK keeps a thread per child, and a session per node would put each into its own scheduler group, where thread priorities do nothing. |

These were decided by reasoning from earlier measurements; only the chosen option was built.

## Wrong guesses

- A frame was first written as two buffers, header and payload, to avoid a copy. A property test that splits the stream
  at random failed, apparently because the test channel ran a flush between the two writes and so put a fragment in the
  middle of a frame. One buffer per frame removes the case, at the cost of one small copy.

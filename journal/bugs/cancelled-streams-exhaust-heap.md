# Cancelled calls on hundreds of connections exhausted the heap of a gateway or a proxy

**Found by** an independent model-run load test on a 32-core machine.

**Symptom.** 900 connections each keep opening a `ModelStreamInfer` stream, sending 50 requests of 10 bytes for a bulk model, and cancelling it. The gateway, on two CPUs, exited with
`OutOfMemoryError` after 15 to 35 s (5 of 5 runs). The proxy exited or hung (6 of 6), also with cancelled unary calls. Both survived 90 connections, and the same load without cancellations.

**Cause.** A cancellation released a call's limits at once, while queued work still referred to the call, and one loop iteration could start millions of calls. In the gateway, 534,000 refusals waited in the pipe from
the routing loop. A call that was cancelled before its refusal did not count towards throttling. In the proxy, 372,000 calls had ended, but `CallerChannel` listed them until the iteration's end, to check their uploads.

**Failed attempts.** Each was run against that load, changed nothing, and was removed.

- Gateway (commit 8d1d5388): a backlog in the pipe from the routing loop also stops the reads. A connection is throttled only after a read, so one iteration over 900 connections was enough.
- Proxy: a cancelled call keeps its heap reservation until the router's loop has run the cancellation. That list held the calls for longer.

**Fix.**

- `Http2ServerConnection` counts a cancelled stream, and each request in it, against the limits on streams until a task has passed through every queue that may refer to it. In the gateway those are the pipes to and from the
  routing loop, and in the proxy the shards' loops.
- A cancellation counts as a refusal for the `ReadScheduler`, which also [bounds a read before it begins](../starved-gateway.md#short-reads).
- The proxy forgets an upload when it ends. It opens no stream on a connection to a gateway that has 4 MiB of unwritten headers and resets, which flow control does not bound.

**Result.** In 20 s of that load on eight CPUs of a 32-core VM, one run each, these shares of another client's receipts missed 180 ms.

| Flooded process | Before | After |
|---|---|---|
| Gateway | 77%; it stopped answering after 4 s | 2.3%; 0.75% once a first critical call [resumed its connection](critical-calls-exempt-flood.md) |
| Proxy | 96%; it stopped answering at once | 11%, all in the first 4 s |

The proxy's remaining misses were not traced. New connections share its accepting thread with the flood, and its code for a refusal is not compiled yet.

**Tests.** `ContainmentTest.cancelledRequestsCountAsStreamsUntilTheRoutingLoopHasReleasedThem` and `ProxyStreamTest.cancelledRequestsCountAsStreamsUntilEveryShardHasReleasedThem`.

**Independent check.** A model-run test repeated three floods for 20 s on eight CPUs, once each. No process exited after the fixes. The cells are the receipts that missed, at fbe65a62 and after the fixes.

| Flood | At a gateway | Through a proxy |
|---|---|---|
| 900 connections cancel streams | 79%; 0.23% | 95%; 9.7% |
| 900 connections cancel unary calls | 18%; 0.16% | 97%; 27% |
| 30 connections keep 1,000 calls open each, and send two critical calls a second | 58%; 0.05% | 95%; 85% |

It also found that a call whose head the proxy had relayed, and whose body then stalled, got `DEADLINE` instead of `NO_CAPACITY` in 48 of 96 cases. That is fixed
(`ProxyStreamTest.largeCallThatExpiresWithAnIncompleteBodyGetsAnOverload`).

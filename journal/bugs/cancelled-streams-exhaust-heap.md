# Cancelled calls on hundreds of connections exhaust the heap of a gateway or a proxy

**Found by** an independent model-run load test on a 32-core machine.

**Symptom.** 900 connections each keep opening a `ModelStreamInfer` stream, sending 50 requests of 10 bytes for a bulk model, and cancelling it. The gateway, on two CPUs, exits with
`OutOfMemoryError` after 15 to 35 s (5 of 5 runs). The proxy exits or hangs (6 of 6), also with cancelled unary calls. Both survive 90 connections, and the same load without cancellations.

**Cause.** A cancellation releases a call's limits at once, while queued work still refers to the call. In the gateway, 534,000 refusals waited in the pipe from the routing loop.
In the proxy, 372,000 `RoutedCall`s were live beside 8,210 attempts; what holds them was not traced.

**Failed attempts.** Each was run against that load, changed nothing, and was removed.

- Gateway (commit 8d1d5388): a backlog in the pipe from the routing loop also stops the reads. The same 534,000 refusals waited. A connection is throttled only after a read, and one read
  can start about a thousand calls, so one iteration over 900 connections is probably enough. The check would have to precede the read, or a cancelled call would have to keep its place in the limit on streams.
- Proxy: a cancelled call keeps its heap reservation until the router's loop has run the cancellation, and the refreshes of a model's profile are coalesced. So the calls are probably retained after their cancellation.

**Test.** None yet. It takes eight CPUs and hundreds of connections.

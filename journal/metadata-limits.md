# Limits for everything that is not a unary inference call

Inference calls had a budget, a quota and a throttle. Metadata calls and idle streams had none, and tests of 0.5.0 stopped a gateway through three of
them: [statistics](bugs/statistics-calls-stall-gateway.md), [cancelled metadata calls](bugs/cancelled-metadata-calls-stay.md) and
[idle streams](bugs/idle-streams-block-gateway.md). The options below were compared by reasoning; only the chosen ones were built.

## The routing loop's time

| Option | Why not, or why |
|---|---|
| A limit on the open calls of a connection | More connections multiply it, and a proxy's connection carries many callers. |
| Listings on another thread | Readiness and counters are confined to the routing loop. A flood would still take a CPU, and the other routes would stay open. |
| A queue with a time limit for each iteration | It bounds the delay, but leaves the loop saturated, which `CallLoops` takes for a lack of threads. |
| **A queue that pauses for four times as long as it has run** | Chosen. It needs no estimate of a route's cost, so a new route is covered too. |

With one queue, a health check would wait for a listing of each of 8,192 connections. So health, descriptions and listings each have their own.

## Memory and streams

`MetadataCall` is the one base of these calls on both protocols, and it alone can reach a `QueryQueue`. It holds a permit of the caller's key, under
the rule of the `BufferBudget`: a key may hold twice what is free. Bytes alone were not enough, because an idle stream has none, and because all keys share
one account for metadata. Each connection has two calls without a permit, since a health check has no key that would tell it from a flood.

A timeout for every idle stream would have been simpler, but `tritonclient` keeps its stream open between requests and cannot reopen it. So an idle
stream ends only when its own key, or the port, is short.

## What remains

In a pool without keys, all callers share one key's permits. A caller with a valid key can still fill the 65,536 streams with stalled `ModelInfer`
calls, each for 30 s. Only connections that have had a critical call in the last second then get further streams.

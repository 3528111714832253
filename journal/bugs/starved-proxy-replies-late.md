# Calls through a proxy without CPU time outlasted their client's timeout

**Found by** a model-run soak test on starved CPUs.

**Symptom.** 451 gRPC calls of one connection had no reply within the client's 12 s. Those examined were sent early in a surge to 150 requests/s of up to 100 kB. The checker skips late replies while its generator stalls, so these looked like losses.

**Cause.** The replies were late, not lost. The same load, without faults or warm-up, on 3 CPUs beside 12 busy processes, left 479 gRPC calls without a reply after 12 s. The surge's connection had used its whole window of 8 MiB, and those bytes waited in the client's buffer and the kernel's queues. With a timeout of 120 s, every call had its reply: 1,827 of that connection's after more than 12 s, the slowest after 27 s. The backlog ended when the busy processes did.

**No fix is possible.** The proxy's deadline starts when it reads a request's headers, and in TCP those follow every earlier byte. It cannot refuse what it has no CPU time to read. A smaller window would only move the queue into the client.

**Test.** `StarvedProxyTest` is expected to fail. It stops a proxy for the first 3 s of a request's timeout of 4 s, and the fallback takes 7 s. That milder case is not covered by the argument above, since the proxy runs when the reply is due. It would need the kernel's receive timestamps, and was not attempted.

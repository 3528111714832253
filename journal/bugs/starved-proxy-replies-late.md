# Calls through a proxy without CPU time outlasted their client's timeout

**Found by** a model-run soak test on starved CPUs.

**Symptom.** 451 gRPC calls of one connection had no reply within the client's 12 s. Those examined were sent early in a surge to 150 requests/s of up to 100 kB. The checker skips late replies while its generator stalls, so these looked like losses.

**Cause.** The replies were late, not lost. The same load, without faults or warm-up, on 3 CPUs beside 12 busy processes, left 479 gRPC calls without a reply after 12 s. The surge's connection had used its whole window of 8 MiB, and those bytes waited in the client's buffer and the kernel's queues. With a timeout of 120 s, every call had its reply: 1,827 of that connection's after more than 12 s, the slowest after 27 s. The backlog ended when the busy processes did.

**Fix, in part.** A deadline started when a node read the request's headers. `ReceiveDelay` now takes the age of the connection's last bytes from
`TCP_INFO`, and proxies and gateways count it against the deadline. It costs one system call per connection in 10 ms. Netty does not expose the
receive timestamps of single packets.

**What no fix can change.** In TCP a request's headers follow every earlier byte, so a node cannot refuse what it has no CPU time to read, and bytes
that wait in the client's buffer have no arrival time. A smaller window would only move the queue into the client. On a connection that keeps
receiving, the age of its last bytes is near zero, so the soak test's case remains.

**Test.** `StarvedProxyTest` stops a proxy for the first 3 s of a request's timeout of 4 s. The fallback took 7 s, and now comes within the test's limit of 5.5 s.
The gateway's use of the same class has no test of its own.

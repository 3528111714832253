# Calls through a proxy without CPU time outlasted their client's timeout

**Found by** a model-run soak test on starved CPUs.

**Symptom.** 451 gRPC calls of one connection had no reply within the client's 12 s. Those examined were sent early in a surge to 150 requests/s of up to 100 kB. The checker skips late replies while its generator stalls, so these looked like losses.

**Cause.** The replies were late, not lost. The same load, without faults or warm-up, on 3 CPUs beside 12 busy processes, left 479 gRPC calls without a reply after 12 s. The surge's connection had used its whole window of 8 MiB, and those bytes waited in the client's buffer and the kernel's queues. With a timeout of 120 s, every call had its reply: 1,827 of that connection's after more than 12 s, the slowest after 27 s. The backlog ended when the busy processes did.

**Fix.** A deadline started when a node read the request's headers. It now starts at their arrival, which `ArrivalTimes` takes from the kernel's
receive timestamps. Before a read it peeks at the oldest unread byte, at most once per connection in 10 ms. If that is older, it shortens
the read to the bytes that arrived at about the same time, and peeks at the last of them. The kernel merges up to 17 packets under the newest
timestamp, so the age is a lower bound, and no request is made older than it is.

The first fix used the age of the connection's last bytes from `TCP_INFO`. That is near zero on a connection that keeps receiving, which was the soak
test's case. It remains for bytes without a timestamp. Sampling `FIONREAD` would bound the age of a steady backlog, but not of the bytes that arrive during a pause.

**What no fix can change.** In TCP a request's headers follow every earlier byte, so a node cannot refuse what it has no CPU time to read, and bytes
that wait in the client's buffer have no arrival time. A smaller window would only move the queue into the client.

**Tests.** `ArrivalTimesTest` reads a backlog of 500 ms. `StarvedProxyTest` stops a proxy for the first 3 s of a request's timeout of 4 s. The fallback took 7 s, and now comes within the test's limit of 5.5 s.

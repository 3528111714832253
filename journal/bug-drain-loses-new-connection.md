# A connection that opened at the start of a drain got no reply

**Found by** a model-run regression case, on CPUs shared with a build.

**Symptom.** 32 clients opened a connection for each request during nine drains of a gateway. One of 28,006 connections was closed without a response.

**Cause.** The drain set a minimum TTL on the listener, so that the kernel dropped new SYNs, and closed it 2 ms later. The accept queue was suspected first, but that gives a reset, and the client had seen a FIN. There were three defects, in the proxy too:

- A connection whose handshake ended in that interval inherited the minimum TTL. It was accepted, never received its request, and was closed as idle.
- A handshake that took longer than 2 ms was reset, after the client had seen it succeed.
- So was the accept queue, if the loop had not emptied it within 2 ms.

**Fix.** `ListenerDrain` clears the option on each accepted connection; TCP repeats the segments that were dropped until then. It closes the ports once the kernel's socket tables show no handshake and no queued connection for them. The wait is bounded by 30 polls of the accepting loop, about a second, so a stall does not use it up. Clients are asked to reconnect only afterwards, so that they are refused at once.

**Cost.** SYNs are dropped while the tables are read, which took 34 ms on a host with 125 GiB. A client that connects in that time is refused only at its repeated SYN, after 1 s.

**Test.** `ListenerDrainTest`. On real gateways, with a packet filter that made each handshake take 5 ms, 16 of 7,655 requests had no reply in three drains before the fix, and none of 16,443 in nine drains after it.

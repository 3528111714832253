# A connection that opened at the start of a drain got no reply

**Found by** a model-run regression case, on CPUs shared with a build.

**Symptom.** 32 clients opened a connection for each request during nine drains of a gateway. One of 28,006 connections was closed without a response.

**Cause.** The drain set a minimum TTL on the listener, so that the kernel dropped new SYNs, and closed it 2 ms later. The accept queue was suspected first, but that gives a reset, and the client had seen a FIN. There were three defects, in the proxy too:

- A connection whose handshake ended in that interval inherited the minimum TTL. It was accepted, never received its request, and was closed as idle.
- A handshake that took longer than 2 ms was reset, after the client had seen it succeed.
- So was the accept queue, if the loop had not emptied it within 2 ms.

**Fix.** `ListenerDrain` clears the option on each accepted connection; TCP repeats the segments that were dropped until then. It closes the ports once `sock_diag` reports no handshake and no queued connection for them. The wait is bounded by 30 polls of the accepting loop, about a second, so a stall does not use it up. Clients are asked to reconnect only afterwards, so that they are refused at once.

The first version read `/proc/net/tcp`, which lists every socket of the host. A model-run test of the change found that, at 500 connections/s, it dropped SYNs for 0.6 to 1.5 s.

**Cost.** A client whose SYN is dropped is refused only at its repetition, after 1 s. At that rate, 4 to 6 per drain are; before the fix 1 to 3 were, and with its first version 282 to 779. On a kernel without `sock_diag`, the ports close after a fixed 50 ms; that path has no test.

**Test.** `ListenerDrainTest` and `SocketDiagnosticsTest`. On real gateways, with a packet filter that made each handshake take 5 ms, 16 of 7,655 requests had no reply in three drains before the fix, none of 16,443 in nine with its first version, and none of 3,501 in three with the final one.

# With TLS and thousands of workers, most did not reach a new leader

**Found by:** runs with 4,000 workers.

**How it showed:** On separate machines, they took 44 s. With three controllers and 4,000 synthetic workers on the same four CPUs, 2,987, 418 and 31 had connected
20 s after three successive kills of the leader. Gateways serve meanwhile, and relay the policy to the workers, but nothing can be loaded on those.

**Cause:** A node gave up a dial after 1 s and started another, while the first handshake went on. Once handshakes took longer than that,
none was of use. Netty also accepted only 16 connections in each iteration of the leader's loop.

**Fix:** `LeaderLink` keeps a slow dial while it tries the other controllers, has at most one for each address, and takes the first welcome. Each redirect to that
address doubles its wait, which spares the followers. The handshake loop accepts the connections. That alone had [made it worse](../leader-failover.md), because the
kernel's queue then outlasted the dials. The two were not measured separately again.

`benchmarks/scale/kill_leader.py` (now `measure_leader.py`) on 32 idle CPUs, three alternating runs each. The earlier commit's script observed three kills for 30 s each, and the later one two for 20 s.

| | dfe99c56, nine kills | With the fix, six kills |
|---|---|---|
| All 4,000 connected, election included | 8.4 to 9.1 s | 4.3 to 4.9 s |
| Failed status calls | 2 | 0 |
| Fall in the number of pinned replicas | 0 | 0 |
| From the start of `set quota` to its revision on every worker | 1.7 to 3.7 s | 1.6 to 2.7 s |
| Replica changes | 2,888 to 3,464 | 2,641 to 4,387 |

The collapse did not occur on these CPUs, and no real workers have run with the fix. The replica changes did not fall. They count every entry of an assignment; in one run with 400 workers, a failover had 251 of them, and the new leader's events had no load, eviction, pin or unpin. The events at 4,000 were not read.

**Cost:** If a connection is lost silently during its handshake, that address is dialled again after 10 s, not 1 s.

**Failed attempts:** Two earlier ones, of two kills each on four saturated CPUs, showed no gain:

| Attempt | Connected after 20 s |
|---|---|
| Raise the limit of accepts for each iteration; a unit test did not confirm that this took effect | 3,179; 89 |
| Also keep a slow dial for 5 s, and use it when it opens | 2,258; 42 |

**Unconfirmed:** Two observations with 4,000 real workers remain unexplained. Three pinned replicas were lost while unrelated hosts left the network, which loopback
cannot repeat. And the status showed a change on every worker only after 5.1 s; that was an upper bound from a gap of 2.9 s between samples, and the synthetic workers stay below it.

**Tests:** `LeaderLinkTest.connectsToAControllerWhoseHandshakesTakeLongerThanTheWelcomeTimeout`, `TransportTest`.

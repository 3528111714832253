# With TLS and thousands of workers, most do not reach a new leader

**Found by:** runs with 4,000 workers.

**How it showed:** On separate machines, they took 44 s. With three controllers and 4,000 synthetic workers on the same four CPUs, 2,987, 418 and 31 had connected
20 s after three successive kills of the leader. Gateways serve meanwhile, and relay the policy to the workers, but nothing can be loaded on those.

**Cause:** A node gives up a dial after 1 s and starts another, without a backoff, while the first handshake goes on. Once handshakes take longer than that,
none is of use. Netty also accepts only 16 connections in each iteration of the leader's loop.

**Fix:** Open. Two attempts, of two kills each, showed no gain, and were not kept:

| Attempt | Connected after 20 s |
|---|---|
| Raise the limit of accepts for each iteration; a unit test did not confirm that this took effect | 3,179; 89 |
| Also keep a slow dial for 5 s, and use it when it opens. This passes the test below | 2,258; 42 |

The CPUs were saturated, 500 synthetic workers share one handshake thread, and other load overlapped the last run, so these runs cannot tell whether either helps on separate machines.
Two observations with 4,000 real workers remain unexplained: three pinned replicas that were lost while unrelated hosts left the network, and a change
that the status showed on every worker only after 5.1 s.

**Test:** `LeaderLinkTest.connectsToAControllerWhoseHandshakesTakeLongerThanTheWelcomeTimeout`, expected to fail.

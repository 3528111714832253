# An isolated worker keeps a revoked digest loaded

**Found by** the project's own review. A worker that reaches neither the leader nor a gateway keeps its policy, and finishes the requests that it had started. It gets no new ones, and no gateway returns a result of a revoked digest.

**Cause.** Only gateways hold a lease.

**No fix is possible.** That worker receives the same messages, none, whether or not a digest was revoked. So it could only drop every replica after some time of isolation. Every reserve that it held would then be missing after each such partition, for the time of a load, or until a controller returns. Keeping the replica changes no reply: the worker gets no request, and after the partition no gateway with a lease dispatches to that digest.

**Test.** `GatewayPoolTest.isolatedWorkerDropsARevokedDigest`, which is expected to fail.

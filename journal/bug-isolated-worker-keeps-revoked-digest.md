# An isolated worker keeps a revoked digest loaded

**Found by** the project's own review. A worker that reaches neither the leader nor a gateway keeps its policy, and finishes the requests that it had started. It gets no new ones, and no gateway returns a result of a revoked digest.

**Cause.** Only gateways hold a lease.

**Not fixed.** No message can tell that worker. A lease for workers would make every revocation wait 4 s whenever one of thousands is down, and a partition would unload reserves that are needed as soon as it ends. It would change no reply.

**Test.** `GatewayPoolTest.isolatedWorkerDropsARevokedDigest`, which is expected to fail.

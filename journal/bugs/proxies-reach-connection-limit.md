# 256 proxies reached a gateway's connection limit

**Found by** a model's reading of the source.

**Symptom.** The 2,049th gRPC connection was reset. A proxy, of which each pod should have one, opens eight to every gateway.

**Cause.** The limit also bounded the heap of the 16 streams that each connection is guaranteed.

**Fix.** The limit is 8,192, as for REST. The streams have a limit of their own, at their earlier maximum of 65,536.

**Test.** `ConnectionPlacementTest.servesTheConnectionsOf300Proxies`.

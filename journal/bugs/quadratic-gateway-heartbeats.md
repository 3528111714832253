# Heartbeats between gateways can still grow with the square of their number

**How it shows.** In virtual time, 20 gateways with 100 quotas of 10 requests/s each send 260 messages a second. With one aggregated quota, each sends under 110.

**Cause.** A gateway that aggregates any quota sends heartbeats to all of its peers, and so does every gateway during a fault.

**Fix.** Open. [Hubs](../gateway-hubs.md#what-is-still-quadratic) has the design that was built and dropped.

**Test.** `GatewayHubTest.messagesPerGatewayDoNotGrowWithThePoolWhileManySmallQuotasAreUsed` is expected to fail.

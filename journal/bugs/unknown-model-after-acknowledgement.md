# An acknowledged model or version got 404 from a lagging gateway

**Found by** a model-run check of clients' records: 118 replies of `UNKNOWN_MODEL` over 3.9 s from a gateway that was cut off. No client fails over on those.

**Cause.** Additions were acknowledged once half of the gateways had them, while the others still held leases.

**Fix.** `ReplicatedState` fences every change of which requests are valid: a new model, a new digest and another `max_request_size`, as well as revocations and keys.

**Cost.** While a registered gateway is unreachable, those changes take 4.1 s to be acknowledged. They still take effect at once.

**Test.** `GatewayMembershipTest.additionIsAcknowledgedOnlyOnceNoGatewayWouldCallItInvalid`.

# Idle streams without a key blocked all gRPC calls of a gateway

**Found by** a model-run test of clients and connections.

**Symptom.** 45 s after the last byte of 65,536 `ModelStreamInfer` streams, every critical gRPC request still got `NO_CAPACITY`.

**Cause.** A stream was neither authenticated nor limited before its first message, and had no timeout. A health `Watch` had the same gaps.

**Fix.** A stream's key is checked at its headers, and the stream takes a permit of that key ([design](../metadata-limits.md)). An idle one ends when its key or
the port is short. Above 8,192 streams, `ModelInfer` has its key checked at its headers too, and connections with critical calls have a quarter more streams
than the others.

**Test.** `CallerLimitsTest.callWithoutAValidKeyEndsBeforeItsFirstMessage`, `idleStreamEndsOnlyWhenItsKeyNeedsAnother` and
`everyRouteRefusesACallerBeyondItsShareAndServesAnother`.

**Cost.** A stream with a wrong key now ends with `UNAUTHENTICATED`, where each of its requests got that error.

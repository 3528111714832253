# Two critical calls a second exempted a flood from throttling

**Found by** an independent model-run load test on a 32-core machine. Release 0.5.0 does the same.

**Symptom.** 30 gRPC connections each keep 1,000 bulk calls open, and also send two critical calls a second. 53 to 60% of other clients' critical requests missed, against 3 to 5% without those two calls.

**Cause.** `ClientConnection.finishRead` never throttled a connection that had had a recent critical call, whatever its share of other calls. One loop iteration then read 256 KiB from each of them.

**Fix.** Each admitted critical call exempts 16 calls, refusals or cancellations of its connection, up to 4,096. Beyond that, the connection is throttled in a queue for mixed connections, which gets four turns for each of a flood's.

The opposite mistake was there too. A connection's first critical call could be read while the loop was behind, which put the connection behind every flooding one. Its admission now resumes the connection.

**Result.** On eight CPUs of a 32-core VM, 64% of the other client's receipts missed before the fix, and none of 1,911 after it, with a p99 of 75 ms (one run each). The cost is that the mixed connections' [own critical calls](../starved-gateway.md#short-reads) are protected somewhat less.

**Tests.** `ContainmentTest.aFewCriticalCallsDoNotExemptAFloodFromThrottling` and `firstCriticalCallEndsTheThrottlingOfItsConnection`.

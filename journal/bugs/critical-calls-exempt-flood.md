# Two critical calls a second exempt a flood from throttling

**Found by** an independent model-run load test on a 32-core machine. Release 0.5.0 does the same.

**Symptom.** 30 gRPC connections each keep 1,000 bulk calls open, and also send two critical calls a second. 53 to 60% of other clients' critical requests miss, against 3 to 5% without those two calls.

**Cause.** `ClientConnection.finishRead` never throttles a connection that has had a recent critical call, whatever its share of other calls.

**Fix.** None yet.

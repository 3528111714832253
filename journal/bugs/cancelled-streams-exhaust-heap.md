# Cancelled streams exhausted a gateway's heap

**Found by** an independent model-run load test on a 32-core machine.

**Symptom.** 900 connections each kept opening a stream, sending 50 small requests and cancelling it. The gateway exited with `OutOfMemoryError` after 15 to 35 s, in 5 of 5 runs.

**Cause.** A cancellation releases a call's limits at once, but the routing loop's refusal still refers to the call. 548,000 refusals waited in the pipe from the routing loop, and only the pipe in the other direction stopped the reads.

**Fix.** A backlog in either pipe stops the reads of connections without critical calls.

**Test.** `ConnectionLoopTest`.

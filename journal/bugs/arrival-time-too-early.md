# A wait for a CPU made a request older than it was

**Symptom.** Found by reading the code behind `ArrivalTimesTest` for assumptions about time. On a proxy or gateway without CPU time, a request could lose as much of
its deadline as the thread had just waited, although it had arrived later.

**Cause.** `ArrivalTimes` read the monotonic clock first, and then subtracted an age that it measured later. A preemption in between, or the first linking of `recvmsg`, counted twice.

**Fix.** The clock is read after the age. A preemption now makes a request younger, which is the safe side.

**Test.** `ArrivalTimesTest` asserts that no message is made older than it is. No test forces a preemption between the two reads.

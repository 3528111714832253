# A gateway's call loops never stopped at a moderate rate

**Found by** a profile of `ledger-scale` by thread.

**How it showed.** At 8,000 requests/s, `call_threads_active` stayed at 1 after the warm-up, and the call loops used 0.96 of the gateway's 2.55 cores.

**Cause.** They stopped only when all loops together used less than 1.25 CPUs. Their own wake-ups kept the total above that.

**Fix.** The routing thread takes the sockets back in groups while it has capacity left ([the measurements](../poll-coalescing.md#the-call-loops-stayed-on)).

**Test.** `CallLoopsTest.socketsReturnInGroupsWhileTheRoutingLoopHasCapacityLeft`.

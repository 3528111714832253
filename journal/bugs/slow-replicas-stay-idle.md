# Replicas that had been slow stayed idle while requests were refused

**Found by:** A model-run benchmark of `month-end-tight-cpu` on 14 workers of eight slots.

**How it showed:** Long after a shortage of CPU time had ended, invoices got about 350 results/s from 89 slots that could give 800, and the
rest were refused. The gateway had about 60 attempts in flight, and they queued for 70 ms on average.

**Cause:** The shortage had marked several replicas as slow, which lasts up to 32 s and adds a whole service time to their expected wait. A
gateway chooses the shortest wait, and then dispatches only if that queue is shallow. With two slots, the deepest shallow queue takes one
service time, so an idle slow replica is chosen next. With eight it takes 0.6, so a queue that was too deep always won, and nothing was sent.

**Fix:** `BacklogStrategy` limits the penalty to the wait of the deepest shallow queue.

**Test:** `CpuShortageTest.largeWorkersThatWereSlowAreUsedWhileTheOthersAreFull`: 640 results/s without the fix and 1,101 with it, of 1,120.

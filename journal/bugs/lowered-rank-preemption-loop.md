# Two replicas preempt each other without end

**Found by:** a run of pipelines of all priorities with random short timeouts, before the release.

**How it showed:** The worker with the critical reserve stopped answering and ran out of heap. Its successor followed within seconds.

**Cause:** A replica ranked low if its lowered batches had at least as many slots as it held shared ones. A cancelled lowered batch
may end on an exclusive slot, and so hid a critical batch on a shared one. That batch was preempted, which raised the rank again.

**Fix:** Each batch counts unless it runs on the replica's own slots, so a preemption changes no rank.

**Test:** `PipelineTest.randomMixOfPrioritiesAndCancellationsEndsEveryRequest`. It found nothing until its model ignored cancellations,
because a virtual request ends at once.

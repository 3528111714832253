# An abandoned pinned canary is evicted while the reserve is short

Found by the simulator, in one of 200,000 seeds. It came with [rollout records](../rollout-records.md), and was never released.

**Cause.** The rule counted replicas of workers that were disconnected, or whose reports were not applied because an assignment was unconfirmed.

**Fix.** It counts only confirmed replicas.

**Test.** `VersionRoutingTest.abandonedCanaryStaysPinnedUntilTheReserveIsConfirmed`.

# With a canary, another model's surge fails requests that the reserve has room for

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** With 300 ms of service and a deadline of 500 ms, the canary's whole share got `DEADLINE` beside idle reserved slots.

**Cause:** The share was queued on shared slots, and its repetition at half of the deadline came too late.

**Fix:** The worker starts such an attempt while a repetition would still be timely, or refuses it, and then the serving version gets it.
Where no repetition fits the deadline, the attempt starts only on an idle slot.

A request that was running on the canary when the surge began still missed its deadline, which was first thought unavoidable. Its repetition now starts
one and a half service times before the deadline, if that is earlier than half of it. One service time and a reply timeout failed two of eight cases.

**Cost:** A model that needs over a third of its deadline may start the canary's share twice. From two thirds, both start together, and the proven version may answer first.

**Test:** `RolloutCapacityTest.heldCanaryWithoutASlotLeavesItsShareToTheReserve`, `requestThatRunsOnACanaryWhenASurgeBeginsMeetsItsDeadline`.

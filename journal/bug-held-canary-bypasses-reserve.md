# With a canary, another model's surge fails requests that the reserve has room for

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** With 300 ms of service and a deadline of 500 ms, the canary's whole share got `DEADLINE` beside idle reserved slots.

**Cause:** The share was queued on shared slots, and its repetition at half of the deadline came too late.

**Fix:** The worker starts such an attempt while a repetition would still be timely, or refuses it, and then the serving version gets it.
Where no repetition fits the deadline, the attempt starts only on an idle slot.

**No fix is possible** for such a request that is running on the canary when the surge begins: a canary has no reserve, and the remaining time is below the service time.

**Test:** `RolloutCapacityTest.heldCanaryWithoutASlotLeavesItsShareToTheReserve`.

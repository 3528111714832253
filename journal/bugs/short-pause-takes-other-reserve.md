# A pause of 1 s leaves another model with half of its reserve

**Found by:** a model-run black-box test of placement.

**How it showed:** The standby replica of a critical model took one of two reserved slots, which the other model never
regained.

**Cause:** A promotion for a worker that was only suspect reduced the shares on its worker.

**Fix:** No ordinary rule reduces another model's share. See [repacking](../placement-repacking.md).

**Cost:** Such a replica runs on shared slots, where it preempts others, until a slot has been freed for it.

**Test:** `RepackingTest.shortPauseTakesNoSlotOfAnotherReserve`.

# A canary keeps another model's reserve from recovering

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** The canary held the only spare room, a worker died, and another model got no replica.

**Cause:** A canary is pinned, and gave way only to its own model's reserve, or as a non-critical replica to a critical one.

**Fix:** In `LayoutSearch`, a replica that is not in service gives way to any reserve.

**Test:** `RolloutCapacityTest.canaryGivesWayToTheReserveOfAnotherModel`.

# A drain that cannot finish is accepted

**Found by:** a model-run black-box test of placement.

**How it showed:** The worker still held its pinned replica after 40 s, and a useless second one was pinned elsewhere.

**Cause:** `DrainCheck` counted the slots of workers that have no memory for the model.

**Fix:** The check runs the planner's search, and a replica beyond `reserve.replicas` is pinned only where it gains slots.
See [repacking](../placement-repacking.md).

**Test:** `RepackingTest.drainIsRefusedIfTheFreeSlotsAreWhereNoMemoryIs`.

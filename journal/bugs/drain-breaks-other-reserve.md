# An accepted drain takes another model's only slot

**Found by:** a model-run black-box test of placement.

**How it showed:** After the drain of a critical model's worker, 111 to 122 of 150 requests of a model with half a reserved
slot failed.

**Cause:** `DrainCheck` added up fractions of slots on different workers, and `WorkerSearch` took a share for an exclusive
slot before it had a replacement.

**Fix:** The check runs the planner's search, and a share moves before its slot is taken. See
[repacking](../placement-repacking.md). The first version counted a replica on the drained worker as a replacement; the property
test found that in seed 2,236.

**Test:** `RepackingTest.drainIsRefusedIfOnlyFractionsOfSlotsAreLeft` and `drainMovesAnotherShareBeforeItTakesTheSlot`.

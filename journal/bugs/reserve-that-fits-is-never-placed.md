# A reserve that fits stays incomplete, and one that does not is accepted

**Found by:** a model-run black-box test of placement.

**How it showed:** A critical model had 1 of 2 replicas after 40 s, while `settled` was true. Moving one replica would have
made room.

**Cause:** Only replicas with strictly less memory were moved, and never slots. A change was checked only against totals.

**Fix:** `LayoutSearch` moves any replica or share. `ChangeCheck` refuses a change for which that search finds no layout. See
[repacking](../placement-repacking.md).

**Test:** `RepackingTest.replicasOfAnySizeMoveForAReserveThatFits`, `changeIsRefusedIfOnlyItsTotalsFit`, and
`RepackingPropertyTest`.

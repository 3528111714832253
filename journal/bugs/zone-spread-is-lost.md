# After a pause of one zone, all pinned replicas stay in the other

**Found by:** a model-run black-box test of placement.

**How it showed:** 30 s after a pause of 2 s, both pinned replicas were in one zone.

**Cause:** The surplus was released from the worker that had returned last, and nothing moved it back.

**Fix:** `Rebalancer` moves a replica to free capacity in a zone that has at least two fewer. See
[repacking](../placement-repacking.md).

**Cost:** Workers in a new zone cause loads.

**Test:** `RepackingTest.reserveReturnsToAZoneThatWasPaused`.

# A critical replica takes every slot from another model's pinned replica

**Found by:** a model-run black-box test of the core.

**How it showed:** Adding a critical model failed all 121 requests of a pinned model during its load of 6 s.

**Cause:** Only the rule that adds slots to a replica left a shared slot for other pinned replicas; a new replica did not.

**Fix:** `Occupancy.limitReserve` leaves it for every rule. The slot becomes exclusive after the other replica has moved.

**Test:** `RepackingTest.criticalReserveTakesALastSharedSlotOnlyAfterThePinnedReplicaHasMoved`.

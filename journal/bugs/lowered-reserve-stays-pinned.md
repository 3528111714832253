# A lowered `reserve.replicas` is acknowledged and never applied

**Found by:** a model-run black-box test of placement.

**How it showed:** After a change from 4 replicas to 1 with the same slots, 4 stayed pinned, and a new critical reserve got
none.

**Cause:** A replica was released only if the others already held all slots, and nothing moved slots to them.

**Fix:** `Rebalancer` moves the slots, waits until the workers confirm them, and unpins the replica. See
[repacking](../placement-repacking.md).

**Test:** `RepackingTest.loweredReplicaCountIsReleased`.

# A restarted local cluster did not reserve its ports

**Found by:** Reading the system tests for conflicts between their four forks. It was not observed.

**Cause:** A cluster keeps others out of a block of ports by listening on the block's first port. A restart reused the saved ports without doing so.
While its nodes were down, another cluster could claim the block, with a chance of about 1 in 350 for each cluster that started then.

**Fix:** `PortReservation` also holds the blocks of the assigned ports. `LocalClusterTest`, which stops its cluster for seconds, holds them itself.

**Test:** `PortReservationTest.blockOfARestartedNodeIsHeldAndItsPortsAreFree`.

# A leader that knew of lost changes still answered reads

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** After the controllers returned with old disks, `snapshot save` wrote revision 6 over the backup of
revision 9, and a revoked token worked.

**Cause:** Only writes consulted `RollbackDetector`.

**Fix:** `LeaderTerm.readState`, which precedes every admin route, waits for the detector's first check and fails with its
cause. The detector and the leases read the log without that wait, because they are what ends it.

**Cost:** A new leader's first reads wait for a majority of the gateways, as its first writes do.

**Test:** `AcknowledgementTest.leaderWithAnOldDiskAnswersNoRead`.

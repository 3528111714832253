# A store with a full disk did not start after its upgrade

**Found by:** a model-run black-box test of the fixes to the store.

**How it showed:** It exited where 0.3.0 had restarted and served.

**Cause:** The registration of clusters added a directory, which the store created at its start.

**Fix:** The first registration creates it.

**Test:** `StoreNodeTest.restartNeedsNoDiskSpaceForRegistrations`.

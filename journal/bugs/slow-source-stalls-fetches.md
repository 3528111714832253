# One worker with a slow link kept healthy ones from loading

**Found by** a model-run black-box test of gray failures.

**Symptom.** Five new workers loaded a critical model. The first received only 2 Mbit/s, the other four got their chunks through it, and 749 of 749 receipts missed.

**Cause.** It was the only reader of the store, and answered every heartbeat. A fetch replaced only sources that were silent or corrupt.

**Fix.** A slow fetch [tries another source](../fetch-rerouting.md), and keeps it if it is four times faster.

**Tests.** `FetchReroutingTest` has a slow and a blocked reader, a slow seed, and a zone with a slow path to the store. `StoreGroupTest.workerLeavesASlowStoreForAnother` has a slow store.

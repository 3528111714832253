# Uploads that repair the store ignore `--artifact-bandwidth`

**Found by:** a model-run black-box test of upgrades.

**Symptom:** With a limit of 10 MB/s, uploads to a store that had lost its disk ran at 63 and
124 MB/s (2 runs). Downloads in the same runs ran at 10 MB/s.

**Cause:** `StoreUploader` uses its own `StoreClient`, without the `BandwidthCap` of the worker.

**Fix:** `StoreUploader` is gone. A `StoreRepair` is one more connection of `PeerServer`, which applies the cap to all of them together.

**Test:** `StoreNodeTest.repairFromAWorkerKeepsItsBandwidthCap`.

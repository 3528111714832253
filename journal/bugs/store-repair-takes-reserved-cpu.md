# Uploads that repair the store use reserved CPU time

**Found by:** a model-run black-box test of upgrades.

**Symptom:** With TLS and a worker with two CPUs, the store restarted with an empty disk. The
uploads took 8 to 12 s. A standard model within its reserve got `NO_CAPACITY` or `DEADLINE`
for 100 of 632 requests (14 artifacts of 96 MiB) and 68 of 628 (3 of 400 MiB), against 0 of 620
when the store kept its disk. With 16 concurrent uploads, the p99 latency of a critical model
rose from 17 to 155 ms.

**Cause:** From reading the code: `StoreUploader` starts a thread and an `HttpClient` for each
upload, outside the limits of `TransferEngine`. `StoreMaintenance.requestUpload` starts 16 at
once, each first on the holder with the lowest id.

**Fix:** `StoreUploader` is gone. A `StoreRepair` runs on the transfer loop with the priority of a prefetch, so all uploads of a
worker together get only the CPU time that serves no request. The digest selects the first holder. With three stores, a lost disk
is refilled from the other two, and no worker uploads. The latencies above were not measured again.

**Test:** `StoreNodeTest.repairFromAFullyReservedWorkerRunsOnTheTransferLoop`; `CpuBudgetTest` covers that loop's limit.

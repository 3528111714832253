# A few requests that failed everywhere got two healthy workers impaired

**Found by** a model-run check of residency on real processes.

**Symptom.** 1.5 requests/s and their retries kept going to the same two of five replicas. Both workers became impaired, because the model "works elsewhere".

**Cause.** A replica without ejections counted as working, although it had had no request.

**Fix.** No replica counts as working while most of the model's requests end in fallbacks. A first attempt required three quarters, and failed on real processes: at such a rate, the one request without a reply is more than a quarter.

**Test.** `ImpairedWorkerTest.occasionalRequestsThatFailEverywhereImpairNoWorker`.

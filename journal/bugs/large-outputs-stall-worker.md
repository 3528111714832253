# A bulk model's large outputs made critical requests miss

Found by a model-run black-box test of workers: with results of 70 MiB, 4% missed, and the p99 was 181 ms.

**Cause.** The worker's loop collected a frame in one buffer, which was copied whenever it grew.

**Fix.** It collects parts of 256 KiB. The p99 of the same run is 50 ms.

**Test.** `ModelConnectionTest`.

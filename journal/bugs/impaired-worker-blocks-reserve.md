# A critical model had no replica, because its only worker was impaired

**Found by** a model-run check of residency on real processes.

**Symptom.** A broken bulk replica kept its worker impaired. The critical replica there crashed, and was not loaded again for up to 256 s.

**Cause.** No search considered an impaired worker, even for a reserve that fitted nowhere else.

**Fix.** A worker is not impaired while a reserve without any replica waits for capacity and fits on it. Once that load has begun, the same evidence impairs it again. The broken replica itself is still not restarted: the leader cannot tell its failures from a stall, and an eviction in place would break the reserve ([broken-program-never-replaced](broken-program-never-replaced.md)).

**Test.** `ImpairedWorkerTest.reserveThatFitsOnlyOnAnImpairedWorkerIsLoadedThere`.

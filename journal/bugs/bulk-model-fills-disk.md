# A bulk model's file in `TMPDIR` kept a critical model from loading

**Found by** a model-run check of residency on real processes.

**Symptom.** The file filled the worker's disk. After the other worker's death, every load of the critical model failed there.

**Cause.** Nothing reclaimed a replica's files.

**Fix.** After a critical load has failed on a disk that lacks its space, `DiskReclaimer` fails the replicas of lower priorities with the most files. It fails none if that would not free enough. The cost is one failed attempt, and the victim's reload.

**Left.** `HOME` has no limit of its own on a disk, and a file that was deleted while it is open is not counted.

**Test.** `FullDiskTest.criticalLoadTakesTheDiskSpaceOfABulkReplica`.

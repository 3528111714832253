# A leader whose disk hung kept leading

**Found by** a model-run black-box test of the controllers.

**Symptom.** With the leader's file system frozen, no change got a reply in 60 s, and the leader stayed ready.

**Cause.** Ratis sends heartbeats without the disk, and only failed writes were noticed.

**Fix.** `DiskMonitor` writes one byte a second. While a write is over 5 s old, the member sends no Raft message, ends its term and is not ready. The others took over after 7.6 s in one run. Closing the server was rejected: Ratis frees its write buffer after 3 s, even if a write still uses it.

**Cost.** One synchronous write a second on each controller. A group whose disks all need over 5 s for it has no leader meanwhile.

**Test.** `DiskFailureTest.leaderWithAStalledDiskEndsItsTermAndRecovers`.

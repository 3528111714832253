# `push` hung on a store whose disk had stalled

**Found by** a model-run check of durability on 0.5.0. With the first of three stores frozen, a push waited 60 s plus 4 s for each MiB.

**Cause.** The client left a store only if `/v2/health/live` failed, which does not depend on the disk.

**Fix.** During an upload the client probes `/v2/health/disk`, which waits for a synced write, and moves on if another store passes that probe. A timeout on the upload's progress was rejected, because a healthy store shows none while it syncs and replicates a large file.

**Cost.** One synced byte every 0.5 s during a long upload. A disk that takes over 3 s for it makes the client upload again to another store.

**Test.** `StoreGroupTest.pushLeavesAStoreThatIsLiveButWhoseDiskCompletesNoWrite`.

# A changed Python environment is served unnoticed

**Found by:** a review of the fix for [unpacked archives](unpacked-file-changed.md).

**How it shows:** After a write through a hard link, the worker reports no change of the environment. The same holds for a shared mapping, and for a page that a faulty disk returns.

**Cause:** An [environment](../environments.md#integrity) has only inotify watches on its directories.

**Still open.** These options were compared by reading the code, and none was built.

| Option | Obstacle |
|---|---|
| Pin the files as for an archive | The files in use are checked before each result, and PyTorch maps about 1 GB of them |
| A watch on each file | It finds only hard links, and 47,000 watches for each environment can exhaust the limit that every replica needs |
| Read all files again periodically | Results stay wrong until the next pass, and each pass pushes 1.5 GB through the page cache |
| fs-verity | It closes all three cases, but needs a file system that was created with it |

**Test:** `EnvironmentCacheTest.writeThroughAHardLinkIsNoticed` is expected to fail.

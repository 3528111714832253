# A scan of a large unpacked archive stalls its replica

Found by a model-run black-box test: after `du` over 44,000 files, 9 critical requests got `DEADLINE`.

**Cause.** Only a request read the inotify queue. A scan between two requests overflowed it, so every file was verified before the next result.

**Fix.** A thread reads the events as they occur. After `du` or `find` over 49,000 files in 9,800 directories, the next request took 3 to 4 ms, as any other.

A first version reported opens again before it had counted the files, so with over 8,192 directories each overflow caused the next, for good.

A scan that reads the files had each of them read again, and checked before every result for 5 to 10 s. Now [all files stay mapped](unpacked-file-changed.md), so only evicted pages are read. Files that the replica does not hold are deactivated after every 512 opens, and a request no longer waits for events that arrive after it. With `tar` over 49,000 cached files of 900 MB (one run each, on three CPUs):

| | Slowest request during the scan | Median in the next 5 s |
|---|---|---|
| Before | 3,353 ms | 37 ms |
| After | 176 ms | 3 ms |

**Still open.** Requests wait for the opens that the thread has not handled yet, and run up to three times while a scan reads evicted files. These checks cannot be skipped safely: the scan may bring a wrong page into the cache, and inotify does not say whether the program has opened the file too. fanotify names the process only with `CAP_SYS_ADMIN`. Intercepting every `open` of the program with seccomp was not tried. Exclude the worker's data directory from backups; it holds only copies.

**Test.** `ArchiveIntegrityTest`: `scanOfTheDirectoriesCausesNoVerification`, `verificationAfterAnOverflowEnds` and `requestWithAnEvictionInEveryRunNeedsTwoEqualResults`; `readByAnUnrelatedProcessCausesNoVerification` is expected to fail.

# Workers on Kubernetes could not lock files, and copied large artifacts

Found by a review.

**Cause.** The manifest gave neither `RLIMIT_MEMLOCK` nor `CAP_IPC_LOCK`.

**Fix.** The image and the manifest pass `CAP_IPC_LOCK` as they pass `CAP_SYS_NICE`.

**Test.** None; no pod was started.

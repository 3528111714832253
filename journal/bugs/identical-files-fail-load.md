# An archive with many identical files failed to load

Found by a model-run black-box test of workers: with 49,800 identical files, 2 of 3 loads failed with "a file was added".

**Cause.** The expected file count was the size of the set of fingerprints. Those of identical files differ only in a 32-bit hash of path and time, which can collide.

**Fix.** `ArchiveVerifier` counts the files.

**Test.** `ArchiveVerifierTest`.

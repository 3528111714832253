# Untouched thread stacks exhaust a program's memory limit

**Found by:** a model-run black-box test of the process runtime.

**Symptom:** With 64 slots and the default `memory`, a threaded Python server could not start
threads, and 154 of 256 requests got `MODEL_FAILED` at a reported peak of 12 MB (one run,
not repeated). With stacks of 256 KiB all requests succeeded.

**Cause:** `RLIMIT_DATA` counts the whole stack of each thread, including untouched pages.

**Fix:** only [resident memory](../memory-limit.md) counts. That also fixes the untouched buffers of OpenBLAS and the heap of a JVM.

**Test:** `threadStacksAndOtherUntouchedMappingsDoNotCount` and `javaProgramCollectsItsGarbageWithinTheDefaultMemory` in `ProgramResourcesTest`.

# A program could not create a Unix socket in `TMPDIR`

**Found by:** a model-run test of model formats on real processes.

**How it showed:** With a data directory of 60 characters, a program that used `multiprocessing.Manager` failed its load with "AF_UNIX path too long".

**Cause:** Only `MODELPOOL_SOCKET` had a short path.

**Fix:** A `TMPDIR` of over 60 bytes is given through the replica's working directory in `/proc`, as the socket is. A shorter one keeps its plain path, which also works for a child in another PID namespace.

**Test:** `ProgramLifecycleTest.programCanBindASocketInTmpdirBelowALongDataDirectory`.

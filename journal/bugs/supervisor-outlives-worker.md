# A supervisor outlived a worker that was killed during unpacking

Found by a model-run black-box test of workers: it started a program that ran for good, and the restarted worker exited because it could not delete `run/`.

**Cause.** The supervisor began to watch its parent only after the unpacking.

**Fix.** Until it starts the program, its main thread has `SIGKILL` as its parent-death signal. It checks the worker's process id after setting that.

**Test.** `ProgramLifecycleTest.supervisorWithoutAProgramDiesWithItsWorker`.

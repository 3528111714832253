# A program's children ignored SIGTERM

Found by a model-run black-box test of models: `Popen.terminate()` and `multiprocessing.Pool` hung.

**Cause.** They inherited the ignored signals that protect model processes from a signal to the worker's group.

**Fix.** Programs get the default actions, and a process group with their supervisor.

**Cost.** A service manager that sends SIGTERM to every process ends programs before the drain. The systemd unit has `KillMode=mixed`.

**Test.** `ProgramLifecycleTest.childrenOfAProgramEndOnSigtermAndAreOutsideTheWorkersGroup`.

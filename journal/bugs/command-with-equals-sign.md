# A program whose path contains `=` did not start

Found by a model-run black-box test: every load of `./version=3/run` failed.

**Cause.** `env --default-signal` took the path for a variable.

**Fix.** `env` starts `setpriv`, which starts the program.

**Test.** `ProgramLifecycleTest.commandMayContainAnEqualsSignAndReplaceThePath`.

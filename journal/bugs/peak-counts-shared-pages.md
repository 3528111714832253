# Peak memory counted shared pages for each process

Suspected by a model-run review, and confirmed on a local cluster: `describe` showed 434 MiB for four forked processes that shared 100 MiB. `plan` derives `memory` from that figure.

**Cause.** It was the sum of each process's `VmHWM`.

**Fix.** `ProgramPeak` adds the proportional set sizes and what each process has freed since its own peak.

**Cost.** For a program with several processes, the worker reads `smaps_rollup` in at most a twentieth of the time.

**Test.** `ProgramResourcesTest.peakCountsPagesThatForkedProcessesShareOnce`.

# A critical reserve without room for a replica took no slots

**Status: open, and it has no test.** Found by a model-run black-box test of placement.

**Symptom.** After one of three workers was lost, a critical reserve of three replicas stayed at 4 of 6 slots while a bulk reserve kept 4 (2 of 2 runs, and in 0.3.0).

**Cause.** No slots are preempted for a reserve whose replicas do not all fit.

**Attempt.** A further case of preemption in `Repacker` passed the black-box case. It is not in 0.4.0, because it had not passed the full tests.

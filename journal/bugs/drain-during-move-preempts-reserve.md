# A drain during a move took another model's reserve

**Status: open, and it has no test.** Found by a model-run black-box test of placement.

**Symptom.** A drain was accepted while a move made room for a new critical reserve. Another model lost its only pinned replica, and refused every request 15 s later (2 of 2 runs).

**Cause.** `DrainCheck` skips reserves that a running plan is completing.

**Attempt.** A change that counts them passed the black-box case. It is not in 0.4.0, because it had not passed the full tests.

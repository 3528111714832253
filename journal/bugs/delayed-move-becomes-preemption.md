# A delayed move became a preemption

**Status: open, and it has no test.** Found by a model-run black-box test of placement.

**Symptom.** An accepted change preempted another model's only replica although a move fitted, and about 30 of 150 requests failed (2 of 2 runs with a full load budget, otherwise 1 of 18). 0.3.0 does not preempt.

**Cause.** While the move waits for the load budget, the reserve rules take slots that its plan needs.

**Attempt.** A change that leaves those slots free passed the black-box case. It is not in 0.4.0, because it had not passed the full tests.

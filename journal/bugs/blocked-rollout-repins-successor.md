# A blocked rollout loaded and evicted replicas without end

**Status: open, and it has no test.** Found by a model-run black-box test of placement.

**Symptom.** The successor was unpinned and pinned five times per second. With uneven zones, the old version was loaded 33 times in 25 s. 0.3.0 does neither.

**Cause.** `Rebalancer` treats a reserve with several pinned versions as unbalanced, and the rollout undoes each of its steps.

**Attempt.** A change leaves such a reserve alone. It is not in 0.4.0, because it had not passed the full tests.

# An accepted change evicts another model's pinned replicas

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** One change lowered a model's `memory` and added a critical reserve in the freed space. The first model was preempted, and refused requests for 17 s.

**Cause:** `ChangeCheck` counted the memory as free before the rollout had freed it.

**Fix:** Placed replicas count with their size. Waiting for the rollout instead would still preempt if it halts.

**Cost:** Such a change gets 409, and must be made in two steps.

**Test:** `RepackingTest.changeIsRefusedIfOnlyItsTotalsFit`.

# Requests that name a halted digest delay all others by seconds

Found by a model-run black-box test of rollouts. A third of the other requests took over 3 s.

**Cause.** They were admitted for a load that never came, and filled the head of the model's only queue.

**Fix.** They are refused while the rollout is halted or blocked, and have a queue of their own. See [rollout records](../rollout-records.md).

**Test.** `VersionRoutingTest.requestForAHaltedDigestIsRefusedAtOnce`.

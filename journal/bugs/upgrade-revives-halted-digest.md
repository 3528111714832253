# After an upgrade by a full restart, a digest that once halted serves

**Found by:** a model-run black-box test of the rollout fixes, which caused it.

**How it showed:** Under 0.3.0, B halted on its signature and C completed. After the upgrade, B served and C halted against it.
With running replicas, `rollout undo` activated B without a trial.

**Cause:** 0.3.0 stored neither halts nor completions, and the first new leader took the previous digest as proven.

**Fix in 0.4.0:** The stored data of "halted, then good" equals that of "good, then halted", but the artifacts differ. `DigestHistory` lists the digests that were active
and not taken back. Only the oldest cannot have halted. Without a replica, each loads in turn while nothing serves, and passes if it loads and breaks no client of the
last one that passed. If the active digest passes, it serves, and completes or halts on as many requests as a trial needs. An earlier one whose first requests all fail gives way to the one before.
With running replicas, only the oldest can count as proven, so an undo to another has a trial.

Tried first: a trial of the active digest beside the earlier one. After a completed rollout, the usual case, a retired digest then answered, and in a full pool for good.

**Cost:** Once, a model without a replica waits for one load for each earlier digest that is still approved.
One that cannot be fetched is skipped: at once if a worker has the active digest, and otherwise after about 15 s. Waiting for it stopped a model for good in a model-run black-box test.
A gateway of 0.3.0 ignores the routing, and sends requests to those replicas.

**No automatic decision is possible** where the evidence is gone. If A was revoked, or its rollout has left the history, "A, B halted, C complete" and "A, B complete, C halted"
have the same data and the same two loadable artifacts. So has a change of signature that 0.3.0 completed on an unloaded model, which now halts. A halt on a part of the requests cannot be told from a completion without serving them, so such a
digest serves until it halts again. Loading nothing until an operator names a digest would be safe, but would stop every unloaded model with two approved digests after an ordinary upgrade.

The reverse mistake exists too: if the first 20 inputs after the upgrade fail on every version, a completed B gives way to the retired A. Never moving the fallback was tried
(the commit "Try to keep an inferred fallback whose first requests fail"). A B that had halted on its failures then stayed, and failed every request, so it was reverted.
Telling the two apart needs the same input on both versions, beside a halted third; that was not built.

**Final fix:** All of that guessing is deleted. Data without a record serves its `active_digest` and no other, so an operator undoes a halted rollout before an upgrade from 0.3.0; see [committed rollouts](../committed-rollouts.md).

**Test:** `CommittedRolloutTest`: `dataWithoutRecordsServesItsActiveDigestAndLoadsNoOther`, `failingInputsAfterAnUpgradeReviveNoRetiredDigest` and `undoWithoutARecordGivesThePreviousDigestATrial`.

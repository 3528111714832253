# After a forced restore, a digest that was undone answers again

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** A model without a replica loaded the undone digest first, and `rollout undo` activated it.

**Cause:** The gateways' policy has neither records nor history, so the previous digest counted as proven.

**Fix:** Where the history lacks the last change, an active digest that was approved before the previous one counts as a return.
In any other order, [the previous digest serves only after a halt](upgrade-revives-halted-digest.md).

Since [committed rollouts](../committed-rollouts.md), nothing is derived from the order of approvals.

**Test:** `CommittedRolloutTest.dataWithoutRecordsServesItsActiveDigestAndLoadsNoOther`.

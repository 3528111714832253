# A model that was removed and added again exceeded its quota

**Found by:** A model-run black-box test of the core.

**How it showed:** With the aggregator cut off from the controller during both changes: 3,449 results in 15 s, against a
bound of 2,310.

**Cause:** The aggregator skipped the revision without the model and kept its loans, while the lenders forgot them and
started with whole shares.

**Fix:** A removed model admits nothing, but keeps its quota state until its loans have ended. If it is added again before
that, it continues with this state, as on a gateway that skipped the removal. A revision of addition in each model was not
needed, so no message changes.

**Cost:** A model that is added again while it has loans gets no new, full burst.

**Test:** `QuotaContinuityTest.modelThatIsAddedAgainWhileItsAggregatorMissesTheRemovalKeepsItsBound`.

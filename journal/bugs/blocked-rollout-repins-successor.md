# A blocked rollout loaded and evicted replicas without end

Found by a model-run black-box test of placement.

**Symptom.** The successor was unpinned and pinned five times per second. With uneven zones, the old version was loaded 33 times in 25 s. 0.3.0 does neither.

**Cause.** `Rebalancer` treats a reserve with several pinned versions as unbalanced, and the rollout undoes each of its steps.

**Fix.** `ReserveBalancer` releases only outdated replicas while there are any, and moves only replicas of the version that it would load. Each of its steps therefore keeps or advances the rollout.

**Tests.** `PendingStepsTest.rolloutThatIsBlockedInOneZoneComesToRest` and `successorThatCannotTakeAllSlotsStaysPinned`.

# After controllers return with an earlier term, the next rollout stops its model

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** The disks lacked no change. The rollout completed, and then every request got `MODEL_LOADING`.

**Cause:** Gateways ordered routings by term, and so ignored those of the new leader. Workers did the same with assignments.

**Fix:** Routings are ordered by the policy's revision first. A leader whose revision went back is stopped already.
A worker accepts an assignment of a higher revision, and a leader that sees a later term in a report commits one, which a deposed leader cannot.

**Test:** `RolloutRecordTest.gatewaysFollowALeaderWhoseDiskHasEveryChangeButAnEarlierTerm`, and the same for workers.

# `artifacts gc` of a copy made under 0.3.0 deleted the original's artifact

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** A backup was restored into a second cluster on the same store, and both were upgraded. The copy's `artifacts gc` deleted a digest that the original had approved.

**Cause.** Data of 0.3.0 has no log id, so both registered under the cluster id.

**Fix.** After epoch 0, a state without a log id registers under the id of its Raft group, which every restore draws anew. Later epochs inherit the registration.

**No fix is possible** for a cluster on the same store that still runs 0.3.0: it leaves no trace there.

**Test.** `MemberChangeTest.groupsThatContinueOneStateRegisterSeparatelyAndKeepTheirRegistration`.

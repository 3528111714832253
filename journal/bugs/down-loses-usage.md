# `down` lost billing totals that `usage` had shown

**Found by** a model-run check of the operator's tools.

**Symptom.** The total was 200 before `down`, and 100 after `up`.

**Cause.** `down` kills the nodes, and the leader showed totals from its memory, which it stored only every 10 s.

**Fix.** The leader stores the totals on a majority before it shows them, which adds one write to each read of changed totals. `down`, and `up` on a running cluster, read them before they kill the nodes.

**Test.** `UsageDurabilityTest.totalsThatNoMajorityCanStoreAreNotShown`.

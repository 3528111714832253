# After an upgrade from 0.2.1, an unchanged pool file starts a rollout

Found by a model-run black-box test of upgrades. `apply` printed "No changes", and created a revision.

**Cause.** Every change derived `memory` anew, by another rule than that of the stored value.

**Fix.** The stored value stays while the digest and the runtime do.

**Test.** `PoolChangeTest.storedDerivedMemoryOfAnUnchangedModelStays`.

# Replacing every store's disk forgot a second cluster

**Found by** reading, during a model-run check of durability on 0.5.0. `artifacts gc` would then have deleted the artifacts of that cluster while it was stopped.

**Cause.** `Refiller` copied only artifacts.

**Fix.** A disk copies the other stores' registrations until each has answered once, and then has the file `v1/clusters.copied`. Copying them in every round was rejected, because it would undo an operator's deletion from one store after the other.

**Test.** `StoreGroupTest.registrationSurvivesTheLossOfEachDiskInTurnAndCanStillBeDeleted`.

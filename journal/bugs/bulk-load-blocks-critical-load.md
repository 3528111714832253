# A critical replacement waited for a bulk model to finish loading

**Found by** a model-run check of residency on real processes.

**Symptom.** After a worker's death, the critical replica stayed in `fetching` on the other worker for as long as a bulk model was loading there, although both fitted.

**Cause.** A load reserved its `memory` a second time for locked files, even for an artifact of 1 KiB. A load of any priority that did not fit then waited for every other.

**Fix.** The reservation for locked files is bounded by what the artifact can unpack to. A critical load that still does not fit cancels loads of lower priorities, one at a time. The cost is the progress of the cancelled load.

**Test.** `LoadMemoryTest.criticalLoadThatDoesNotFitCancelsALoadOfALowerPriority` and `smallArtifactReservesNoMemoryForLockedFiles`.

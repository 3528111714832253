# Adding one model stalled the leader after many deletions

**Found by** a model-run check of durability on 0.5.0. With 10,000 models of one digest and 3,000 deleted ones, every other call waited 48 s.

**Cause.** `PoolChange.checkRevocations` parsed all models of a digest once for each revocation of it and each new model, on the event loop.

**Fix.** It asks once for each digest whether any model has it, and stops at the first.

**Test.** `StoredObjectsTest.manyDeletionsOfASharedDigestDelayNoNewModel`.

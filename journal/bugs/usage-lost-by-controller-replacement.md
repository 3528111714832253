# Replacing the controllers of an idle pool reset the billing totals

**Found by** a model-run check of durability on real processes.

**Symptom.** Both followers got empty disks in turn, and then the leader crashed. Every total was 0. Replacing the only controller had the same effect.

**Cause.** A checkpoint was copied only when the number of requests had changed, and a new leader took an empty answer for a valid one.

**Fix.** A controller copies the leader's checkpoint before it is ready, a change of members first writes it to a majority of the new ones, and a member without a checkpoint does not count towards the majority that a new leader reads. The cost is that usage can get 503 while one member is absent and another has an empty disk.

**Test.** `UsageDurabilityTest`, and `UsageTest.leaderContinuesTheLatestTermAndDoesNotCountAnEmptyDisk`.

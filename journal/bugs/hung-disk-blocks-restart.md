# One controller's hung disk keeps a restarted one from rejoining

Found by a model-run fault test of the core. Open. One follower's disk was frozen, and the other follower was killed and restarted. There was no leader for the 63 s observed, so a key's revocation was not acknowledged. Pausing the faulty controller ended it. If that one was killed instead, the change was acknowledged after 11 s.

**Cause.** `RecoveryRule.countRunningMembers` counts a running member although it reports a storage failure. The restarted member then waits for a barrier entry, which needs a leader, and `WitnessRecovery` does not begin, because a majority seems to run.

**Not fixed.** No attempt was made. The witness recovery could begin once such a majority has had no leader for its delay.

**Test.** `HungDiskTest`, expected to fail.

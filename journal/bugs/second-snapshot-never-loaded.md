# A controller that receives two snapshots in a row never catches up

**Status: fixed.** Found by `ControllerRandomFaultsTest`, which once timed out waiting for a restarted controller.

**Symptom.** A controller with an empty or old disk stayed behind for good, used a whole CPU, and reported a stalled write although its disk was healthy.

**Cause.** If the leader takes a snapshot and purges its log just after it has sent the previous one, it sends the new one at once. Ratis 3.3.1 requests a load by setting its `StateMachineUpdater` to `RELOAD`, and the load that is under way then overwrites that with `RUNNING`. The follower has purged its log up to the second snapshot, so the updater polls forever for an entry that is gone. Closing the server would hang too.

**Search.** The failed run left only its message, so that it had this cause is an inference. In its seed, the controller that it names gets an empty disk near log index 1,024, where the leader takes a snapshot.

| Attempt | Result |
|---|---|
| The same seed, 12 times on 4 CPUs | Passed |
| 90 crashes at random points of a first start | Every one recovered |
| A port taken by another test's cluster | Ruled out: the launcher skips a block that has any port in use |
| A build with a snapshot every 12 entries and 8 KB segments | One of three runs failed with the same message. Its log shows snapshot 488 installed 6 ms after the load of snapshot 476 ended |

**Fix.** `RaftMember` refuses a snapshot until the updater has finished the previous load, and the leader repeats it. An installation that fails after the state machine was paused restarts the Raft server. The fault test now reports the member's state and the end of its log.

**Test.** `SnapshotInstallationTest`.

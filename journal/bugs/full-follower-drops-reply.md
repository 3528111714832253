# A follower with a full disk answered 503 although the leader was healthy

**Found by:** an intermittent failure of `ControllerRecoveryTest`.

**How it showed:** A large `apply` got "the outcome is unknown: controller-0 lost its leadership without answering". The test failed only when its client
happened to use the follower whose disk that change filled.

**Cause:** `LeaderForwarder` asked its own Raft member who leads. That member had stopped on the write error, and after 200 ms without a known leader the
forwarder gave up on the reply.

**Fix:** While its member is stopped or has failed, the forwarder uses the leader that the last poll of the other controllers showed.

**Cost:** If the leader then hangs too, the 503 comes one poll later.

**Test:** `ControllerRecoveryTest.memberWithAFullDiskSaysSoAndRecoversOnceThereIsRoom` now always sends the change through that follower.

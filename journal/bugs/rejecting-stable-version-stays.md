# A stable version that rejects every request stays after a halt

**How it shows.** An idle model changes twice. The first new version completes without a request, and rejects every input. The second does not load,
so its rollout halts and the first new version stays in service. No request gets a result, although the original version is still approved.

**Cause.** After a halt no other version gets the same inputs, so rejections by a bad version cannot be told from a client's malformed requests.

**Fix.** Open. [Counting rejections](../committed-rollouts.md) was tried, and let 100 malformed requests bring back a retired version permanently
(`IdleRolloutTest.malformedRequestsAfterTwoChangesReviveNoRetiredDigest`). A fix would have to repeat the rejected inputs on the earlier version.

**Test.** `IdleRolloutTest.stableVersionThatRejectsEveryRequestIsReplacedAfterAHalt` is expected to fail.

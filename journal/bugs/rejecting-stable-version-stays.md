# A stable version that rejects every request stays after a halt

**How it shows.** An idle model changes twice. The first new version completes without a request, and rejects every input. The second does not load,
so its rollout halts and the first new version stays in service. No request gets a result, although the original version is still approved.

**Cause.** After a halt no other version gets the same inputs, so rejections by a bad version cannot be told from a client's malformed requests.

**Fix.** [Counting rejections](../committed-rollouts.md) was tried, and let 100 malformed requests bring back a retired version permanently
(`IdleRolloutTest.malformedRequestsAfterTwoChangesReviveNoRetiredDigest`). Now, after three rejections, the record names the earlier version as its `reference`, which
gets a canary's share of the requests. It becomes stable once it has given 20 results while the other has given none. A good version gets at least three
quarters of a random sample, so chance cannot explain that. The comparison ends at the stable version's first result, or when the model is idle.

**Cost.** One more replica during the comparison, in which a valid request may get the earlier version's result. A model that is idle between its requests never
collects 20 results, and a gateway of 0.5.0 sends the reference nothing.

**Test.** `IdleRolloutTest.stableVersionThatRejectsEveryRequestIsReplacedAfterAHalt`.

# A change that a paused follower held back reverted a later one

**Found by** the review of an [earlier fix](abandoned-apply-reverts-changes.md), and reproduced by a model-run check of durability on 0.5.0. A caller gave up on a paused follower, and set another quota at the leader. The first value returned when the follower resumed.

**Cause.** `ArrivalOrder` used the arrival at the leader, started empty in each term, and covered only models.

**Fix.** A call's arrival is now the kernel's time of its last packet (`TCP_INFO`), which a pause does not change. A follower first reads the leader's clock and sends the arrival by that clock, so a delay between the two counts too. A new term starts from the time of the last operator's change in the history. Keys, tokens and drains have an order too.

**Cost.** A forwarded change takes one more round trip. If the previous leader's clock is over 1 s ahead, a call that waited for the election can get 503. A delay before the call reaches a controller's machine, such as in a load balancer, stays invisible; a `revision` excludes that.

**Test.** `HttpServerTest.requestKeepsItsArrivalTimeWhileTheServerDoesNotRead`, `StoredObjectsTest.delayedRequestRevertsNothingUnderAnyLeader` and `delayedRequestNeitherRevokesNorRevivesACredential`.

# A second standby link during a failover

`StandbyLinksTest.failoverWithRedirectsOpensNoLink` failed once on a busy machine, because a follower had accepted two links instead of one.

A search for the leader takes a follower's link out of the idle ones. If the periodic maintenance ran before the search returned it, it found
no idle link and dialed another, which cost a needless handshake during the election. The maintenance now skips the addresses that have a session.

`StandbyLinksTest.followerWhoseLinkASearchHoldsIsNotDialedAgain` keeps a search waiting across the maintenance. Without the fix it fails in 3 of 3 runs, with a
second link at a follower. A stall of more than the test's period of 0.5 s would also replace a link.

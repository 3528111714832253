# A new leader made a running leaf a source

Found by a review.

**Cause.** A fetch that reported its current peers was registered without the leaf flag.

**Fix.** It is a leaf if its worker prefers to be one.

**Test.** `TrackerTest.newLeaderKeepsARunningLeafFromBecomingASource`.

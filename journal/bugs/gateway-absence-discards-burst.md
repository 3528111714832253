# A gateway's pause or restart discards its part of every unspent burst

**Found by:** A model-run black-box test of the core.

**How it showed:** Rate 1, burst 600, three gateways: 15 s after a pause of 3 s, or a restart, 143 of the first 550 requests
were refused.

**Cause:** A suspended share has no capacity, so its tokens were dropped, and a raised share starts empty.

**Fix:** For pauses, `SurplusTokens` keeps the tokens that a bucket loses with its capacity. They decrease at the quota's
whole rate, the fastest at which the others can fill that capacity, so the bound holds. Without the decrease, the simulator's
checker reports a violation. They are discarded if the quota changes or the gateway skips a revision, which could hide such a
change.

A draining gateway sends its tokens to a peer's surplus (`TokenHandover`), and a lender sends its surplus to the aggregator.
That alone admitted 489 of 550: the surplus filled the capacity of a new loan, and the loan's own tokens overflowed. They
now go to the surplus too.

**Open:** an absence in which the gateway skips a revision, and the part of the surplus that decreases before the restarted
bucket has filled. **No fix is possible** after a crash: its peers and its disk are the same whether or not the gateway spent
its tokens in its last millisecond, unless every admission waits for a message or a write.

**Test:** `QuotaContinuityTest`; `crashedGatewayKeepsItsPartOfAnUnspentBurst` is expected to fail.

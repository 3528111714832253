# A gateway's pause or restart discards its part of every unspent burst

**Found by:** A model-run black-box test of the core.

**How it showed:** Rate 1, burst 600, three gateways: 15 s after a pause of 3 s, or a restart, 143 of the first 550 requests
were refused.

**Cause:** A suspended share has no capacity, so its tokens were dropped, and a raised share starts empty.

**Fix:** For pauses, `SurplusTokens` keeps the tokens that a bucket loses with its capacity. They decrease at the quota's
whole rate, the fastest at which the others can fill that capacity, so the bound holds. Without the decrease, the simulator's
checker reports a violation. They are discarded if the quota changes or the gateway skips a revision, which could hide such a
change.  **Open:** a restart, and an absence in which the gateway skips a revision; a simulated pause of 100 s also lost
them. A handover in a drain, which the peers would have to hold and hand back, was not tried. After a crash nobody knows
whether the tokens were spent.

**Test:** `QuotaContinuityTest`; `restartedGatewayKeepsItsPartOfAnUnspentBurst` is expected to fail.

# Upgrading gateways before workers disturbed serving

**Found by** the project's own checks of the upgrades from 0.1 and 0.2.1.

**Cause.** Those releases' workers do not understand the later links for large requests, or the relayed excerpts. Their code cannot change, so the changelog gives the order.

**Not reproduced from 0.3.0.** One rolling upgrade to ae75896 under load, with the gateways before the workers and a rollout and revocations after each node, had no violation in 16,422 requests. It had no large requests, and no worker was cut off from the controllers. There is no test in CI, which has no earlier release to run.

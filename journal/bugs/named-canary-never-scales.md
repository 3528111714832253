# A canary did not scale with the requests that named it

**Found by:** a model-run test of residency on real processes.

**How it showed:** Half of the requests for a version at 0% failed, while the pool scaled out the active version.

**Cause:** The leader divided the demand by the canary's percentage alone.

**Fix:** Gateways count the requests that name the canary, and the leader moves that part of the rate to it.

**Test:** `NamedCanaryTest.canaryScalesWithTheRequestsThatNameIt`.

# Capacity or the policy's size could block a revocation

**Found by:** a model-run black-box test of the operator's tools. The size limit was found by reading.

**How it showed:** With one of three workers down, `revoke` got 409 and the digest kept serving.

**Cause:** The digest that took over had a larger derived `memory`, which `ReserveCheck` took for a rising reserve. At the
size limit, the fields that a takeover adds, or a gateway's registration, were refused too.

**Fix:** `ReserveCheck` leaves out the rise of a takeover or an undo. The size limit exempts revocations and the leader's own
changes.

**Test:** `RevocationLimitsTest`.

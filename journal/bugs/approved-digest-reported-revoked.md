# A result was discarded as `DIGEST_REVOKED` without a revocation

**Found by** a model-run black-box test: 4 of 4 requests after a gateway's pause of 5 s, with 55 s of their deadline left.

**Cause.** A result that arrived while the lease was expired ended its call with that reason.

**Fix.** The result is still withheld, and the fallback is `DEADLINE`, with a message that names the lease. Repeating the attempt was tried: it delays the reply of a gateway that stays without a lease, on which the proxy could have failed over.

**Test.** `TerminalReplyTest.resultIsWithheldOnceTheLeaseHasExpired`.

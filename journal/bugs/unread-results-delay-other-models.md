# One model's unread results delayed the large results of all others

**Found by** a model's reading of the [proxy's buffer limit](proxy-exceeds-buffer-limit.md).

**Symptom.** While one caller of the proxy left six results of 40 MB unread, 108 of another model's 120 results of 2 MB ended as `DEADLINE`. With the fix, none did.

**Cause.** All models of a priority class shared the room for large results and one queue for it. The exemption of results up to 1 MiB had only moved the threshold.

**Fix.** `ResponseShares` applies the gateway's rule: a model may hold twice what all leave free. A result beyond that waits among its own model's, and claims no room from others. One result, or an eighth of the limit, is always within the share, so critical models keep their eighth.

Results up to 1 MiB have shares of their own. At first they did not, and a model-run test of the change found that three unread results of 60 MB then stopped all 200 KB results of their two models.

**Cost.** With the default limit, one model holds 128 instead of 192 MiB of results, so those above 64 MiB pass one at a time. Another model's result above the remaining 58 MiB can still wait. Results of unknown length, which only a 0.3.0 gateway sends, have no share.

**Test.** `ResponseSharesTest`.

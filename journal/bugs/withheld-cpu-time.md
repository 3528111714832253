# Requests time out on a host that withholds CPU time

**Found by:** Dense benchmark runs of 0.3.0 (dense-release-0.3-final.md).

**How it showed:** With 4.7 to 17.6 stolen cores, 45 to 98% of the receipts were in time, and 907 of 8,350 refusals took over 100 ms. In virtual time, with 120 requests/s
and processors for 100, 31 of 1,259 requests got a result, and the others `DEADLINE`.

**Cause:** Admission counts slots, and assumes that each has a processor. With fewer, all requests share them and become late together. Hedges made that worse.

**No fix is possible** for the missing results and the slow refusals: they need the CPU time that is withheld. But the excess can be refused, so that the rest is served.

| Virtual time, as above | Results | `DEADLINE` | Refused |
|---|---|---|---|
| Before | 31 | 1,228 | 0 |
| **No hedges onto stalled peers** (hedges-overload-shared-processors.md) | 240 | 1,019 | 0 |
| Also halve the attempts in flight after three timeouts for lack of CPU time (commit 4ddde7fe, reverted) | 949 | 35 | 275 |

An input on which the model blocks receives no CPU time either. After 30 such requests, the limit refused half of another caller's batch beside idle reserved slots
(`inputsThatBlockWithoutComputingDoNotLimitOtherRequests`). That breaks a promise on a healthy host to soften a failure on an overcommitted one.

**Fix:** Workers measure the wait for a CPU apart from blocked time, and gateways limit their attempts by it (../overload-control.md). In the case above,
results now use over 85% of the three processors.

**Open:** What is admitted before the limits hold can still end as `DEADLINE` (../overload-ranks.md). Virtual time, seeds 1 to 5:

| Case | Now | Goal | Test, with seed 1 |
|---|---|---|---|
| A critical model alone needs 120% of the processors | 0.3 to 3% of the requests | Under 1% | `SharedProcessorsTest.requestsBeyondTheWithheldProcessorsAreRefusedInsteadOfTimingOut` passes |
| The workers' event loops lose three quarters of the CPU time that they need, at once | 99.56 to 100% of the critical requests in time | 99.9% | `CpuShortageTest.criticalModelIsServedWhileTheEventLoopsLoseMostOfTheirCpuTime` passes |
| Computing models lose three quarters, at once | 1.6 to 2.8% of the admitted bulk requests | Under 1% | `CpuShortageTest.bulkRequestsAreRefusedFromTheStartOfAShortage` is expected to fail |

**Tests of the fix:** the other cases of `CpuShortageTest` and `SharedProcessorsTest`, and `OverloadTest`.

# Requests time out on a host that withholds CPU time

**Found by:** Dense benchmark runs of 0.3.0 (dense-release-0.3-final.md).

**How it showed:** With 4.7 to 17.6 stolen cores, 45 to 98% of the receipts were in time, and 907 of 8,350 refusals took over 100 ms. In virtual time, with 120 requests/s
and processors for 100, 31 of 1,259 requests got a result, and the others `DEADLINE`.

**Cause:** Admission counts slots, and assumes that each has a processor. With fewer, all requests share them and become late together. Hedges made that worse.

**No fix is possible** for the missing results and the slow refusals: they need the CPU time that is withheld. **Open:** the excess could be refused, so that the rest is served.

| Virtual time, as above | Results | `DEADLINE` | Refused |
|---|---|---|---|
| Before | 31 | 1,228 | 0 |
| **No hedges onto stalled peers** (hedges-overload-shared-processors.md) | 240 | 1,019 | 0 |
| Also halve the attempts in flight after three timeouts for lack of CPU time (commit 4ddde7fe, reverted) | 949 | 35 | 275 |

An input on which the model blocks receives no CPU time either. After 30 such requests, the limit refused half of another caller's batch beside idle reserved slots
(`inputsThatBlockWithoutComputingDoNotLimitOtherRequests`). That breaks a promise on a healthy host to soften a failure on an overcommitted one. Not tried: a worker that
reports its threads' wait for a processor, which would distinguish the two unless the hypervisor takes the time.

**Test:** `SharedProcessorsTest.requestsBeyondTheWithheldProcessorsAreRefusedInsteadOfTimingOut` is expected to fail.

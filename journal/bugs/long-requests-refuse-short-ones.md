# One caller's long requests got another's short ones refused

**Found by:** A model-run black-box test of requests.

**How it showed:** Eight reserved slots, and one caller that sends requests of 1 s, one at a time. All 889 requests of 1 ms with a timeout of 200 ms got `NO_CAPACITY`.

**Cause:** Admission compares a request's timeout with the model's mean execution time. Refused requests never enter that mean, and it was measured again only while the model was idle.

**Fix:** `ProbeBudget`. After a second of such refusals, one request is admitted to an idle slot. Each trial that gives a result allows two more, up to 32.
One that times out ends the trials for ten execution times for each gateway, and does not count against its version.

The first version lacked that last sentence, and a model-run black-box test of it found two regressions. One hopeless trial per second overloaded a program of 4 s that ignores
cancellation, so all of another caller's requests failed. The trials' timeouts also halted the rollout of a good version.

**Cost:** Such requests are still refused for their first second. They are also refused after any trial has timed out, so hopeless requests still get short ones refused. A trial that cannot finish
gets `DEADLINE` instead of `NO_CAPACITY`.

**Test:** `AdmissionTest.shortRequestsAreAdmittedAlthoughTheMeanExceedsTheirTimeout` and the two tests of trials that time out.
`shortRequestsAreAdmittedInTheirFirstSecond` and `shortRequestsAreAdmittedAfterAProbeHasTimedOut` are expected to fail.

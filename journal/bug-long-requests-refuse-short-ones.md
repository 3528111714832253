# One caller's long requests got another's short ones refused

**Found by:** A model-run black-box test of requests.

**How it showed:** Eight reserved slots, and one caller that sends requests of 1 s, one at a time. All 889 requests of 1 ms with a timeout of 200 ms got `NO_CAPACITY`.

**Cause:** Admission compares a request's timeout with the model's mean execution time. Refused requests never enter that mean, and it was measured again only while the model was idle.

**Fix:** `TrialBudget`. After a second of such refusals, one request is admitted to an idle slot. Each trial that gives a result allows two more, up to 32.

**Cost:** Such requests are still refused for their first second. Where they cannot finish, one per second and gateway gets `DEADLINE` instead of `NO_CAPACITY`.

**Test:** `AdmissionTest.shortRequestsAreAdmittedAlthoughTheMeanExceedsTheirTimeout` and `requestsThatExceedTheirTimeoutAreTriedOnceASecond`.

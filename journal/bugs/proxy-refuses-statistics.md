# The statistics of 190 models never passed the proxy

**Found by** a model-run test of clients and connections.

**Symptom.** `GET /v2/models/stats` always got 429 from an idle pool.

**Cause.** On HTTP/2, a metadata reply could not exceed the 64 KiB of the small pool.

**Fix.** A larger reply is reserved in the large pool, and kept in direct memory.

**Test.** `CallerLimitsTest.largeListingIsServedOnHttp2`.

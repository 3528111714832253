# The proxy's invalid replies named a fallback, and had 413 for 431

**Found by** a model-run black-box test of the clients.

**Symptom.** Malformed requests had `modelpool-fallback`.

**Cause.** The proxy added it for every reason, and knew only each reason's own status.

**Fix.** An invalid outcome has no fallback. Gateway and proxy share the limits of `HeaderCountLimit`, and its statuses.

**Cost.** The proxy refuses more than 64 headers on HTTP/1.1, as a gateway does.

**Test.** `ConnectionEdgesTest.invalidReplyHasItsOwnStatusAndNoFallback`.

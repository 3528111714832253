# A proxy off loopback served any Authorization header that was not a Bearer key

**Found by** a model-run black-box test of the clients.

**Symptom.** `Bearer `, an empty value, `Basic ...` and a bare word all got results.

**Cause.** The proxy checked only that the header exists, and a gateway on loopback took such a request for an anonymous one.

**Fix.** Both use `HeaderValues.parseBearerKey`, and answer 401 if it finds no key. That is the proxy's only decision on access; it depends on no policy, and the proxy caches no verdict of a gateway.

**Cost.** A caller that sends another scheme to an anonymous gateway gets 401.

**Test.** `MalformedKeyTest`, `ProxyTest.offLoopbackRefusesAHeaderWithoutABearerKey`.

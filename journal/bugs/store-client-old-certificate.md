# The leader kept its old TLS files for the store

**Found by:** a model-run black-box test of the nodes' security.

**How it showed:** After the documented rotation of the authority, 5 of 5 approvals got 503.

**Cause:** `StoreClient` rebuilt its context only after an I/O error. It kept offering the old certificate, and kept trusting
the removed authority.

**Fix:** It takes the context from `TlsCredentials` for each request, and drops its connections when that has changed.

**Test:** `StoreNodeTest.nodeClientStopsTrustingARemovedAuthority`.

# A gateway's fault causes refusals within the quota

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, for standard models. (1) After the death of the aggregator of a model at 83% of its
quota, the lenders admit 116 of 200 requests within their own shares. (2) With shares of 2.5 tokens, some are refused even at
a fifth of the quota. (3) After one of three gateways dies, the others admit 2,257 of 2,500 at 83% of the quota. (4) After a
pause and its backlog, a gateway admits 8 of 25 new requests.

**Cause:** (1) to (3): a silent gateway may be cut off and still spending, so its loans and its share are unusable until they
expire. (4): a backlog cannot be told from new requests.

**Fix:** Open. Nothing was built for (1) to (3): using these tokens earlier breaks the bound under a partition, and lending
less costs accuracy (quota-partial-loans.md). For (4), a gateway without loans was allowed its own tokens beyond the
backlog's limit. That still admitted 8 of 25, probably because the backlog makes it the aggregator first.
quota-pause-backlog.md has earlier attempts.

**Test:** Four tests in `QuotaContinuityTest` that name this file are expected to fail.

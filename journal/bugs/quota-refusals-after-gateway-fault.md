# A gateway's fault causes refusals within the quota

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, for standard models. (1) After the death of the aggregator of a model at 83% of its
quota, the lenders admit 116 of 200 requests within their own shares. (2) With shares of 2.5 tokens, some are refused even at
a fifth of the quota. (3) After one of three gateways dies, the others admit 2,257 of 2,500 at 83% of the quota. (4) After a
pause and its backlog, a gateway admits 8 of 25 new requests.

**Cause:** (1) to (3): a silent gateway may be cut off and still spending, so its loans and its share are unusable until they
expire. (4): a backlog cannot be told from new requests.

**No fix is possible** for (1) and (3) while a gateway admits from its own bucket. The others receive the same messages whether
it has died, or is cut off and spends its tokens until its loans and its lease end. Admitting in the first case breaks P3's
bound in the second. Only a majority's round trip for every request would leave no token with one gateway.

**Attempts**, each in virtual time, and none kept:

| For | Change | Result |
|---|---|---|
| (1) | Loans of 250 ms and tokens of 100 ms, instead of 650 and 250 | 170 of 200. Beside a gateway of 0.3.0, which uses a loan for longer, it would break the bound |
| (2) | Under low pressure, a lender keeps at least 4 tokens | 17 refusals in 1,000 faults instead of 18 |
| (4) | Own tokens beyond the backlog's limit | Still 8 of 25 |
| (4) | That, and a limit of half the nominal share even while the share is suspended | 13 of 25 |
| (4) | A limit of the whole nominal share | 23 of 25, but the other of two gateways refuses 12 requests in 3,000 faults |
| (2) | Return small loans as soon as the waiters have their tokens (commit 27e627e5) | 10 refusals in 2,000 faults instead of 32. It adds two rounds of messages to each shortage, with no limit on their rate |
| (4) | A limit of a third of the burst (commit 27e627e5) | 23 of 25, and healthy gateways refuse (`backlogOfAPausedGatewayDoesNotMakeTheOthersDependOnIt`) |

A trace of those 32 refusals shows that (2) is (1) and (3). A small share runs out by chance, and its gateway borrows whole shares for a moment. In 28 cases the lender's aggregator had
died with such a loan or a partial one. In four, the survivors had pooled their three quarters of the quota, and their bucket was empty.

Shares of 4 tokens make (2) rare, not impossible. `QuotaFaultTest` with 8 gateways and a quota of 128 once failed in one seed. In 1,500 seeds, one
of 15,000 faults had refusals, 20 of 9.8 million decisions. The isolated gateway was the aggregator of two models, and the first request that was
refused arrived 18 ms after the isolation, so a lender had lent what it needed. The test's 200 faults of that size therefore fail on about 1% of the builds
that change the order of the simulation's random numbers.

quota-partial-loans.md and quota-pause-backlog.md have earlier ones.

**Test:** Four tests in `QuotaContinuityTest` that name this file are expected to fail.

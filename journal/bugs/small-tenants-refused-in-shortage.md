# The smallest tenants were refused as early as the largest when the workers lacked CPU time

**Found by:** The check of P8 in `ledger-scale`. On 16 cores at scale 0.125, 49,000 of the shared models' 155,000 refusals for lack of CPU time went to tenants within their shares.

**Cause:** Behind a limit for lack of CPU time, a request may wait for an eighth of its slack, because the limit may fall further. That applied to all tenants. A fair share follows a shortage only within
seconds, so nearly all tenants counted as within it, and their queue reached that length together.

**Fix:** The wait that a request may accept rises from that eighth to three quarters of the slack, with the logarithm of the ratio of the fair share to its tenant's demand. A growing queue thus refuses the tenants in the order
of their size, even while the fair share is far too high. The same rule replaces the linear one for a lack of slots. A critical request's wait stays limited to half of its slack.

The table has 12 s of a shortage in virtual time, one run each, with invoices, 40 shared models and Zipf tenants as in `ledger-scale`. It counts the refusals as the check of P8 does.

| CPU time, of what the load needs | Model | Refused within their shares: before | After |
|---|---|---|---|
| 75%, models compute | Invoices | 4 of 2,092 | 0 of 2,130 |
| 70% by competition, models compute | Invoices | 59 of 2,133 | 0 of 2,168 |
| 60%, models compute | Invoices | 403 of 2,088 | 63 of 1,882 |
| 90% by competition, models wait | Shared | 217 of 7,961 | 125 of 6,950 |
| 80%, models wait | Shared | 372 of 7,120 | 159 of 7,185 |
| 60% by competition, models wait | Shared | 2,509 of 9,795 | 2,852 of 9,018 |

**Open:** In the last row the largest model's capacity is probably below the demand of its tenants that send one request a second. The check then takes any tenant with two results and a refusal as the measure of the fair share, and
no order of refusals can satisfy it. The small tenants of a critical model still lose 5% in `smallTenantsKeepTheirSharesWhereTheWorkersLackCpuTime`: the flood's attempts hold the slots, and a longer wait would miss the deadline.
Letting them wait for three quarters of the slack turned only a part of those refusals into results, and the rest into `DEADLINE`.

**Test:** `TenantSharesTest.smallestTenantsAreRefusedLastWhereTheWorkersLackCpuTime`.

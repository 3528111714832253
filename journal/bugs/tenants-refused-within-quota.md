# The largest tenant was refused within a small quota

**How it showed.** Two keys sent 14 and 5 requests/s to a model with a rate of 25 and a burst of 10. With three gateways the larger lost 7%, and 0.6% without tenants,
as in 0.4.0. Measuring that showed a second bug: with eight gateways, a tenant with 5 requests/s lost 22% beside a flood of 52.

**Causes.** The largest tenant always left up to 60% of the burst to the others, which made its bucket one of 4 tokens. And a lender knew the aggregator's
fill for only 0.1 s. A flood whose requests reached each gateway less often waited for a token like any other request, and so emptied the reserve.

**Fix.** A bucket cannot tell a chance cluster from the start of a flood until it is empty. The reserve is therefore limited by evidence: one token for
every three recent refusals beyond four, which gateways report to each other. Before any refusal it covers only what the lower ranks use in 0.2 s, less four tokens.
A waiting request sends its reserve to the aggregator. A critical one cannot wait, so its gateway assumes that the aggregator's bucket has filled at most at the quota's rate.

Percent of the requests lost in virtual time, as the mean of four seeds of 200 s, at a rate of 25 and a burst of 10:

| Requests/s | Gateways | Whose | Before | After | Without tenants |
|---|---|---|---|---|---|
| 14 and 5 | 3; 8 | All | 5.3; 5.5 | 0.67; 0.57 | 0.60; 0.73 |
| 18 and 5 | 3; 8 | All | 11.0; 10.0 | 4.3; 4.4 | 3.0; 2.7 |
| 25 and 5 | 3; 8 | The small tenant's | 0.13; 0.92 | 0.12; 0.20 | 17 |
| 52 and 5 | 3; 8 | The small tenant's | 0.05; 22 | 0.05; 0.10 | 56 |
| 52 and 5, critical | 3; 8 | The small tenant's | 0; 16 | 0.15; 0.25 | 56 |

The losses beside a flood are nearly all at its start: 0.5 to 2.5 requests. That is the cost of the fix. In `simulate --tenant-fairness`, "quota 100" now loses up to 3 of 2,000 requests.

| Tried | Result |
|---|---|
| One token for each refusal in one window | 1.4% at 14 and 5, because the reserve's own refusals sustain it |
| The same beyond two refusals | 0.8%, but the small tenant loses 1.6% at 25 and 5 |
| No reserve at all before a refusal | At a rate of 3,600 or 6,000, small tenants lose 0.3 to 1.3% of a surge of 12 s at its start |

**Tests.** `TenantSharesTest`: `tenantsWithinASmallQuotaAreRefusedAsRarelyAsWithoutTenants`, `smallTenantKeepsItsShareOfASmallQuotaDuringAFlood` and `reserveEndsAfterAFlood`.

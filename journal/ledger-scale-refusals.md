# Which of ledger-scale's violations come from quotas and admission

## Problem

`ledger-scale` at scale 0.25 violates P2, P3, P6 and P8. Its report has only the reason of each refusal, which does not say whether a quota's rule or a lack of CPU time caused it.

## Measurement

A build of 9b8066b0 with counters at each refusal ran the scenario once at scale 0.125, on 16 CPUs of a 32-core VM with no stolen time. The run was cut to 65 s, with the surge, the zone's stall and its partition, and without the workers' faults.
It violated the same four promises, and a gateway waited for a CPU 63% of the time. The counts are the gateways' own, rounded, and include the warm-up and the duplicates.

| Models | What happened at a gateway | Count | Cause |
|---|---|---|---|
| Fast, critical | The deadline passed | 27,000 | CPU time; for 90% of them an attempt had been sent |
| | Refused by the limit for lack of CPU time | 12,500 | CPU time |
| | Refused because too little of the deadline was left on arrival | 9,400 | CPU time of the proxies and gateways |
| | Refused for the expected wait for a slot | 6,100 | Not separated; an execution of 1 ms took 3 ms |
| | `QUOTA_EXCEEDED` without a token and without a free exclusive slot | 2,700 | The stall and the partition; each model has one exclusive slot at this scale |
| Fast and receipts | Refused by a bucket | 15 or fewer of each kind | |
| Invoices | Refused by the limit for lack of CPU time | 23,000 | CPU time; 4,100 were within their tenants' shares |
| | Refused to leave tokens to smaller tenants | 4,100 | They run at 92% of their quota, of which a third is missing after the partition |
| | Refused because no token arrived | 140 | |
| Shared | Refused by the limit for lack of CPU time | 156,000 | CPU time; 49,000 were within their tenants' shares |

## Conclusions

- **P3** is violated only by slow refusals: 1,166 of 1,670 took over 100 ms. No bound was exceeded. Nearly all were decided without a wait for a token, and a typical invoice result lost 62 ms outside of the gateway, so their time went into the relays.
- **P2**, and **P6** of the critical models, are violated by lateness. Quotas explain under 5% of the fast models' failures.
- **P8** is violated by the refusals for lack of CPU time, which [did not distinguish the tenants' sizes](bugs/small-tenants-refused-in-shortage.md).
- **P6** of the other models also has [two causes in the reserves](bugs/reserve-diluted-by-cpu-waits.md). They were found in virtual time, and their part in this run is not known.

## Not built

Overdrawn requests could use idle shared slots at the lowest priority. That would end the fast models' `QUOTA_EXCEEDED`, but gives up the promise that they run only on exclusive slots.
Returning the token of a request that is then refused for capacity would only change the reason of the invoices' refusals.

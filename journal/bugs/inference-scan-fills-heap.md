# A request for each of 100,000 models nearly filled a gateway's heap

**Found by** an independent model-run load test on a 32-core machine.

**Symptom.** One connection sends a request with a timeout of 1 ms to each model in turn. With 100,000 models, 2% of a critical model's requests missed at 3,000 requests/s, and 14% at 6,000. With 199,000 models, 45% missed. The gateway did not exit within 50 s.

**Cause.** The routes were bounded, but two other tables were not. `ModelAccounts` kept each account for the deadline plus 60 s. `QuotaTable` kept each quota for 10 to 15 s to remember its demand, and with it the model's decoded policy.

**Fix.** Beyond 16,384 accounts of models that are not critical, the least recently used is dropped. The replies of its open calls go to the counts without a model, so their sum stays exact. Beyond 16,384 quotas, one with full buckets and no
loan is dropped after 1 s without a request. Bounding only the accounts was not enough: 80,000 quotas were live, and the old generation had 366 of 384 MiB. With both bounds it had 149 MiB, and 16,000 quotas.

Those two runs were on CPUs that other work saturated, at a load average of 15 to 70. They lost 32% and 24% of the critical requests, and the second scanned only 3,700 models a second instead of 5,500. The effect on critical requests was not measured on a quiet machine.

**Tests.** `ModelAccountsTest` and `QuotaScanTest`.

# A request for each of 100,000 models nearly fills a gateway's heap

**Found by** an independent model-run load test on a 32-core machine.

**Symptom.** One connection sends a request with a timeout of 1 ms to each model in turn. With 100,000 models, 2% of a critical model's requests miss at 3,000 requests/s, and 14% at 6,000. With 199,000 models, 45% miss. The gateway did not exit within 50 s.

**Cause.** The routes are bounded, but `ModelAccounts` keeps each account for the deadline plus 60 s without a limit. 191,000 token buckets were live too; their owner was not traced.

**Fix.** None yet.

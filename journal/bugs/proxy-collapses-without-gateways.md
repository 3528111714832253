# The proxy ran out of heap while every gateway was paused

**Found by** a model-run black-box test of the clients.

**Symptom.** At 6,000 calls/s, none of 210,000 calls had a reply.

**Cause.** Calls waited for any gateway that was being dialled, and nothing bounded their heap.

**Fix.** No call waits for a gateway whose last connection attempt failed. `RequestHeapBudget` bounds the calls of each model and of all.

**Cost.** About 14,000 calls in progress per model, or 21,000 in all, whatever `--buffer-limit` is.

**Test.** `ProxyTest.doesNotWaitForAGatewayThatItCouldNotReach`, `RequestHeapBudgetTest`.

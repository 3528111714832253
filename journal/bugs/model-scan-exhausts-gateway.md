# A scan of the pool's models exhausted the heap of a gateway

**Found by** a model-run test at the documented limits.

**Symptom.** The gateway exited after about 84,000 calls of `GET /v2/models/NAME/ready` for different models.

**Cause.** Each name got a route of about 4.5 kB, which stayed for the model's deadline, because a route did not know whether a call still awaited its token.

**Fix.** A question about a model without a replica creates no route. A route counts its open calls, and from 8,192 routes on, one without a call is dropped
however recently it was used, unless its model is critical.

**Test.** `OnDemandLoadTest.scanOfThePoolRetainsABoundedNumberOfRoutes`.

**Cost.** With more than 8,192 models in use at one gateway, those in shared processes lose their latency measurements between requests more often.

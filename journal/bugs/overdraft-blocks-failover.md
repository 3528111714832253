# A gateway that paused during a large result blocked the failover

**Found by** a model-run black-box test of the clients.

**Symptom.** The call ended at its deadline, and 89 of 95 small calls of another model failed.

**Cause.** The stalled attempt kept the only overdraft, and its bytes kept the budget exceeded.

**Fix.** A silent attempt with a partial response is cancelled once another attempt runs. Overdrawn bytes do not count against small calls.

**Cost.** The partial response is lost even if its gateway resumes.

**Test.** `ProxyTest.failsOverFromAGatewayThatPausesDuringALargeResult`.

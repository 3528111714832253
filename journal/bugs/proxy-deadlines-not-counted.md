# Deadlines that were missed behind the proxy were in no metric

**Found by** a model-run black-box test of the clients.

**Symptom.** Callers got 34 `DEADLINE` replies of 300, and `requests_total` counted none, so `ModelpoolFallbacks` could not fire.

**Cause.** The proxy counts the deadline from its caller's headers, and the gateway counted from the end of that upload. The proxy cancelled first, and a cancellation was not counted.

**Fix.** The proxy sends the time that it has spent in `modelpool-elapsed`. Any client's timer is also ahead by the network's delay, so a cancellation in the last 10 ms counts as `DEADLINE`.

**Test.** `ReplyDeliveryTest.timeThatAProxyHasSpentCountsAgainstTheTimeout` and `callThatItsClientCancelsAtTheDeadlineCountsAsMissed`.

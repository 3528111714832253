# Large results that wait for the proxy are discarded before their deadline (open)

**Found by** a model-run independent check.

**Symptom.** 2 and 4 of 16 results of 40 MB ended as `DEADLINE` within 5 s of a deadline of 10 s.

**Cause.** A worker sends a result unasked. A gateway holds 96 MiB per connection and model, and must drop what exceeds that.

**Fix.** None. Results would have to wait on their workers, which needs flow control for each result on the links.

**Test.** `ReplyDeliveryTest.resultsWaitForAClientThatTakesOneAtATime` is expected to fail.

# Large results that waited for the proxy were discarded before their deadline

**Found by** a model-run independent check.

**Symptom.** 2 and 4 of 16 results of 40 MB ended as `DEADLINE` within 5 s of a deadline of 10 s.

**Cause.** A worker sends a result unasked. A gateway holds 96 MiB per connection and model, and must drop what exceeds that.

**Fix.** The call keeps its inputs, waits until the result would fit, and is executed again as a duplicate (`DiscardedResult`). It also waits for a spare token, since many repeats can start at once. Results that waited on their workers would need a new link protocol, and a slow client would fill the workers' memory. Reserving the buffer during the second execution would displace first results, and so cause ever more repeats.

**Cost.** Such a request is computed up to four times. A slow reader is cut off only after half of a waiting call's deadline. The inputs that may wait are limited to 15 MiB per model.

**Test.** `ReplyDeliveryTest.resultsWaitForAClientThatTakesOneAtATime` and `callThatFindsNoBufferForItsResultEndsAtItsDeadline`.

**Open.** A call gets `DEADLINE` early after three repeats, or if its inputs do not fit into those 15 MiB. Waiting inputs count against the same 96 MiB, so with more of them a result of 80 MiB would never fit, and every call would wait until its deadline. The complete fix is the new link protocol, which was not attempted. `callWithLargeInputsWaitsForABufferForItsResult` is expected to fail.

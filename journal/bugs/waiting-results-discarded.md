# Large results that waited for the proxy were discarded before their deadline

**Found by** a model-run independent check.

**Symptom.** 2 and 4 of 16 results of 40 MB ended as `DEADLINE` within 5 s of a deadline of 10 s.

**Cause.** A worker sends a result unasked. A gateway holds 96 MiB per connection and model, and must drop what exceeds that.

**First fix.** The call keeps its inputs, waits until the result would fit, and is executed again as a duplicate (`DiscardedResult`). It also waits for a spare token, since many repeats can start at once. Results that waited on their workers would need a new link protocol, and a slow client would fill the workers' memory. Reserving the buffer during the second execution would displace first results, and so cause ever more repeats.

**Cost.** Such a request is computed up to four times. A slow reader is cut off only after half of a waiting call's deadline. The inputs that may wait are limited to 15 MiB per model.

**Test.** `ReplyDeliveryTest.resultsWaitForAClientThatTakesOneAtATime` and `callThatFindsNoBufferForItsResultEndsAtItsDeadline`.

**Second fix.** A call still got `DEADLINE` early if other calls took the room during each of its three repeats, or if its own inputs exceeded the 15 MiB. The third repeat now reserves its buffer, except while it waits for a token. Only the inputs that wait before a call count against the 15 MiB, because its result replaces its own. Large inputs are kept during the conversion to JSON. The costs are a buffer that stays empty for one execution, and up to 64 MiB more of waiting inputs per model, within the same budget. The tests are `resultIsDeliveredAlthoughAnotherCallArrivesDuringEachExecution` and `callWithLargeInputsWaitsForABufferForItsResult`.

**What remained.** A call got `DEADLINE` early if 15 MiB of its model's inputs were waiting. So did one whose result fit in place of its inputs, but not as JSON. On a real cluster, three concurrent gRPC calls of one client with inputs of 17 MB and results of 51 MB lost 11 of 30, before and after the second fix. Of 992 calls with inputs of 1 kB and results of 8 or 40 MB, one was lost before it, and none after it.

Letting a call wait whenever its result fits beside the earlier inputs cannot deadlock, but was rejected without a run: under steady load, waiting inputs could then fill the connection's 96 MiB, and leave room for one result at a time. Some limit remains while inputs are admitted before the size of their results is known.

**Final fix.** [Credits on the link](../result-credits.md) replaced the repeats and their tests. The tests are `ResultCreditTest` and `ReplyDeliveryTest.callWaitsForABufferBesideManyWaitingInputs`.

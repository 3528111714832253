# Large JSON results began long after the deadline

**Found by** a model-run black-box test of the clients.

**Symptom.** 91 of 120 results began over 0.25 s late.

**Cause.** No timer ran while a result waited for a codec thread.

**Fix.** Each step on those threads has a deadline timer, and an expired one that has not started is skipped.

**Cost.** Such a call gets `DEADLINE` instead of a late result.

**Test.** `ReplyDeliveryTest.resultThatWaitsForItsEncodingEndsAtTheDeadline`.

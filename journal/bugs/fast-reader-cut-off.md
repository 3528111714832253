# Results were cut off for clients that read fast enough

**Found by** a model-run black-box test of the clients.

**Symptom.** While buffers were short, 60 of 63 results of 24 MB ended after 1 s at 8 MB/s.

**Cause.** The timeout of 1 s applied to the whole reply.

**Fix.** A reply gets 1 s more for each 512 KiB that was written. Restarting the timer at each step was rejected: a full socket takes data in bursts of megabytes.

**Cost.** A client that stops reading holds its buffer some seconds longer, 30 s at most.

**Test.** `ReplyDeliveryTest.readerGetsTimeForEachPartThatItHasRead`.

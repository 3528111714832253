# A stream was reset although its client read quickly

**Found by** a model-run test of clients and connections.

**Symptom.** With short buffers, a client that read 4 MB/s lost the replies to 9 of 10 requests.

**Cause.** The timeout measured progress in the call's own buffer, while the connection read a composite buffer around it.

**Fix.** The exchange reports the progress, and a stream reports that of its composite buffer.

**Test.** `CallerLimitsTest.streamsReaderGetsTimeForWhatItHasRead`.

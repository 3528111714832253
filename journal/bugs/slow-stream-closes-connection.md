# One unread reply closed a busy HTTP/2 connection with all its calls

**Found by** a model's reading of the source.

**Symptom.** A call of another model ended without a reply.

**Cause.** `abortStream` closed any connection that was not writable at that instant.

**Fix.** The stream is reset, and the connection closes only if the reset is not written within 4 s. The proxy does the same.

**Cost.** Unread replies hold their buffers 4 s longer.

**Test.** `ReplyDeliveryTest.unreadRepliesDoNotEndTheOtherCallsOfTheirConnection`.

# A program's 1xx response was taken as final

Found by a review. A 204 without a length also waited for the deadline.

**Cause.** `HttpConnection` read a body after every status.

**Fix.** It skips 1xx responses, and reads no body after 204 and 304.

**Test.** `ProgramLifecycleTest.interimResponseIsSkippedAndOneWithoutContentEndsAtOnce`.

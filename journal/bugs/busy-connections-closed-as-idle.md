# Busy connections were closed as idle

**Found by** a model-run test at the documented limits.

**Symptom.** Above 7,168 connections, thousands of requests got a closed connection instead of a reply.

**Cause.** The idle timeout of 1 s also ran while the `ReadScheduler` left the request unread in its socket.

**Fix.** The timeout restarts while a connection is throttled, and when it resumes. That alone left 410 such requests on an overloaded machine, so a connection with unread
bytes in its socket is not closed either.

**Test.** `CallerLimitsTest.throttledConnectionIsNotIdle` and `connectionWithAnUnreadRequestIsNotIdle`.

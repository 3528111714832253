# Refusals of large gRPC calls were lost behind HAProxy

**Found by** a model-run black-box test of the clients.

**Symptom.** 86 of 100 refused calls of 4 MB ended as `CANCELLED`.

**Cause.** `RST_STREAM(NO_ERROR)` directly followed the refusal. HAProxy 2.6 then discards the refusal.

**Fix.** Gateway and proxy send the reset 100 ms later. Without any reset, some clients wait for a window for ever.

**Cost.** A client that reads its reply only after its upload has ended sees the refusal 100 ms later.

**Test.** `ConnectionEdgesTest.earlyRefusalIsNotResetAtOnce`.

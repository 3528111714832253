# On a busy link, REST failures through the proxy had no message

**Found by** a model-run black-box test of the clients.

**Symptom.** 52 of 77 failures had an empty body.

**Cause.** The gateway left the body out whenever the HTTP/2 connection was not writable.

**Fix.** The body waits, under a reservation. It is left out only if none fits, or if the client gives its stream no window.

**Test.** `ReplyDeliveryTest.failureKeepsItsMessageOnABusyConnection`.

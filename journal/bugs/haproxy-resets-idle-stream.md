# The HAProxy configuration reset a stream after 15 s without a request

**Found by** a model-run test of clients and connections.

**Symptom.** A `tritonclient` stream got `CANCELLED`, and took no further request.

**Cause.** `timeout server` is meant for one request, but applied to the silence of a stream.

**Fix.** Streams get the 15 minutes of an idle connection.

**Test.** `HaproxyTest.silentStreamOutlastsTheTimeoutOfARequest`.

**Cost.** HAProxy ends the stream of a paused gateway only after those 15 minutes.

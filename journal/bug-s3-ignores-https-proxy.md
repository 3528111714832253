# Requests to S3 ignore `HTTPS_PROXY`

**Status: open.** Found by a model-run review, and shown with listeners on loopback.

**Symptom.** `push` connects to an HTTPS endpoint directly although `HTTPS_PROXY` is set. It follows `HTTP_PROXY`, for both schemes, and `NO_PROXY`. Where only a proxy reaches S3, the command fails; nothing is lost.

**Cause.** The SDK's client, which controllers use too, has one proxy for both schemes. Workers read presigned URLs through Netty, without any proxy. No fix was attempted; it needs a tunnel in the workers' client as well.

**Test.** `S3ProxyTest`, expected to fail.

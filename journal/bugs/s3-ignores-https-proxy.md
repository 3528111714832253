# Requests to S3 ignored `HTTPS_PROXY`

**Found by** a model-run review, and shown with listeners on loopback: `push` connected to an HTTPS endpoint directly.

**Cause.** The SDK's client has one proxy for both schemes, from `HTTP_PROXY`. Workers read presigned URLs through Netty, without any proxy.

**Fix.** `S3Proxy` selects the proxy for both clients, and workers open a tunnel with Netty's `HttpProxyHandler`.

**Cost.** Two more jars. Where `HTTPS_PROXY` is set and S3 is reached directly, `NO_PROXY` must now name it.

**Tests.** `S3ProxyTest`, `S3EndpointTest`. They end at the start of the TLS handshake; no artifact has passed through a real proxy.

# A plain client gets no reply from a gateway or proxy that is killed or paused (open)

**Found by** the soak benchmark ([soak.md](../soak.md)).

**Symptom.** 1,087 to 1,552 of about 686,000 direct requests had no terminal reply, and 13 of 11,869 behind HAProxy. A proxy's clients have none when the proxy fails.

**Cause.** A reply can come only over the client's TCP connection, whose state and TLS keys are in the failed process.

**No fix is possible.** Some process holds the other end of that connection. Until it is killed, an execution in which it is killed and one in which it lives are the same to it. The second needs the result, so it cannot have sent a fallback; afterwards it sends nothing. A second process that shared the socket and the keys would be lost with the same machine or link. Only the caller's own process can end every call, which the Java client does; the proxy narrows the fault to the caller's host.

**Fixed behind HAProxy.** For a killed gateway it closed the client's connection or reset its stream, and for a paused one it sent an HTML page. The shipped configuration now answers `DEADLINE`. `retry-on empty-response` was withdrawn, because an executed request could then get an overload. HAProxy answers only the first request of a connection for a dead server, so REST requests pass through a local connection each. gRPC cannot do that without sharing connections among clients, so its stream is still reset. That is a limit of this configuration, and not proven.

**A paused gateway behind HAProxy.** Its requests waited for `timeout server`. `http-request set-timeout` now shortens that to the request's `grpc-timeout`, which gateways also accept on REST, plus 100 ms. With TLS, a stopped gateway and a timeout of 400 ms, REST requests with 1 byte and with 3 MB got their fallback after 0.53 to 0.54 s instead of 15.0 s. A healthy gateway's own fallback still arrives first. A request without that header still waits for `timeout server`, and one that needs a new connection waits 500 ms for each paused gateway. Rejected:

| Option | Reason |
|---|---|
| The parameter `timeout`, through `json_query` | Before its fix of CVE-2025-11230, that converter lets any caller stop HAProxy with one number. HAProxy would also have to wait for the body, which defeats early refusals |
| A map of the models' deadlines | The operator would have to copy every change of the pool file, and a stale entry would cut off requests that a healthy gateway serves |
| `on-marked-down shutdown-sessions` | It also cuts the requests of a draining or slow gateway |

**Cost.** A local connection for each REST request, on port 18000. HAProxy's fallback does not name the model's. A reply is cut off if no byte of it arrives for the request's whole `grpc-timeout` and 100 ms.

The local connections first caused two regressions, which a model-run test of the change found. A limit per listener admitted only 3,072 clients; the limit of 8,192 now counts clients alone. With `noreuseport`, a reloading process could not reach port 18000 and sent an HTML 503; both processes now share the port.

`http-reuse always` was suspected of losing or repeating a request whose reused connection the gateway closes. It does neither: after a FIN and after a reset, the request gets the same fallback. `safe` would reuse nothing, because each request is the first of its local connection.

**Test.** `HaproxyTest`, with the limits divided by 128. Its `grpcCallAtAKilledGatewayGetsAFallback` and `restRequestAtAPausedGatewayGetsAFallbackAtItsTimeoutParameter`, and both tests of `KilledServerTest`, are expected to fail.

`restRequestAtAKilledGatewayGetsAFallback` was flaky: its socket closed with unread bytes, and HAProxy can take a reset directly after the connect for a failed connect. A script with the same steps got a 503 in 6 of 1,200 runs, with either configuration, and in none of 600 once it read the whole request, as the test now does. The test of a reused connection covers the reset.

# Idle connections locked out health checks and the admin API

**Found by** a model-run reading of the code, and shown on the server's own socket: beside 512 idle connections, a health check was closed without a reply.

**Cause.** At its limit the listener closed the new connection, while an idle one stayed for 120 s.

**Fix.** `HttpServer` closes the least recently used connection without a running call instead. Unfinished TLS handshakes already yielded in that way.

**Test.** `HttpServerTest.idleConnectionsYieldToANewOne`.

# The Java client keeps the old addresses of restarted gateways

**Found by** a model-run test of the clients.

**Symptom.** Two gateways restarted in turn under their names at new addresses. The client had no gateway for about 13 s, although one was always ready.

**Cause.** The JVM caches an address for 30 s. Nodes turn that off, but a library must not change its application's settings.

**Failed attempt.** The cache is keyed by a name's exact spelling, and DNS ignores its case, so commit d205e264 changed the case once a second. The check that found the
bug still failed, because it takes its names from `-Djdk.net.hosts.file`, whose resolver matches the exact spelling. Nothing showed that the change helps with another resolver, so it was removed.

**Not tried.** Netty's DNS resolver, which has a cache of its own but bypasses the system's configuration. Each gateway's present address in the gateways' directory, which
helps only while the client still reaches one.

**Still open.** An application avoids it with the security property `networkaddress.cache.ttl=1`.

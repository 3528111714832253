# The Java client kept the old addresses of restarted gateways

**Found by** a model-run test of the clients.

**Symptom.** Two gateways restarted in turn under their names at new addresses. The client had no gateway for about 13 s, although one was always ready.

**Cause.** The JVM caches an address for 30 s. Nodes turn that off, but a library must not change its application's settings.

**Fix.** The cache is keyed by a name's exact spelling, and resolvers ignore its case, so `Connector` changes the case once a second. If that spelling does not resolve,
it uses the given one. Addresses in the gateways' directory would not have helped a client that reaches none, and `getaddrinfo` needs native access.

**Test.** `ConnectorTest` covers the spellings only.

**Cost.** Up to one lookup a second for a gateway that is being dialled. A name of fewer than five letters repeats its spellings within the 30 s.

**Still open.** The check that found it still fails, with the same 13 s. It takes its names from `-Djdk.net.hosts.file`, and that resolver of the JDK matches the exact
spelling, so the client falls back to the cached name. The system's resolver ignores the case, but no rolling restart was run with it.

# A plain client gets no reply from a gateway or proxy that is killed or paused (open)

**Found by** the soak benchmark ([soak.md](soak.md)).

**Symptom.** 1,087 to 1,552 of about 686,000 direct requests had no terminal reply. A proxy's clients have none when the proxy fails.

**Cause.** A reply can come only over the client's TCP connection, whose state and TLS keys are in the failed process.

**Fix.** None is possible in a server. Another process could answer only by holding the connection, and would then fail in the same way. Only the caller's own process can end every call, which the Java client does; the proxy narrows the fault to the caller's host. Planned stops lose no reply ([bug-sigterm-resets-idle-connections.md](bug-sigterm-resets-idle-connections.md)).

**Test.** Both tests of `KilledServerTest` are expected to fail.

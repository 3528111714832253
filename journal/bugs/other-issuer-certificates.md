# Some certificates of other issuers were accepted, and then failed

**Found by** a model-run black-box test of the operator's tools. A gateway with two organizational units, a P-521 key or an Ed25519 key started, and never became ready.

**Cause.** Only the first unit was read. BoringSSL's peers accept neither kind of key, and Netty has no option for their signature algorithms.

**Fix.** The role is the one unit that names a role. A node's key other than RSA, P-256 or P-384 is refused when it is loaded, so the start fails with the cause, and a rotation keeps the previous key.

Refusing Ed25519 was first rejected: such nodes use the JDK's TLS, so by the code a cluster with only such keys works. A run of 0.3.0 refuted that. A worker has no Bouncy Castle on its class path, and exits with "Neither RSA, DSA nor EC worked". So every worker has another key, and no node that it dials can have this one; with only the store's key replaced, no replica loaded. A proxy may still have one, since only its callers verify it. The JDK's TLS for every node would [double the CPU time](../node-links.md) of large payloads.

**Tests.** `OtherIssuerTest`.

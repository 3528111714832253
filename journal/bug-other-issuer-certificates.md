# Some certificates of other issuers were accepted, and then failed

**Found by** a model-run black-box test of the operator's tools. A gateway with two organizational units, a P-521 key or an Ed25519 key started, and never became ready.

**Cause.** Only the first unit was read. BoringSSL's peers accept neither kind of key, and Netty has no option for their signature algorithms.

**Fix.** The role is the one unit that names a role. A P-521 key is refused when it is loaded, so a rotation keeps the previous one.

**Still open.** A node with an Ed25519 key cannot connect to nodes with other keys. Refusing such keys was rejected: their nodes use the JDK's TLS, so by the code a cluster with only such keys works, and could neither upgrade nor rotate them without an outage. The JDK's TLS for every node would [double the CPU time](node-links.md) of large payloads.

**Tests.** `OtherIssuerTest`; `nodesWithEd25519AndOtherKeysConnect` is expected to fail.

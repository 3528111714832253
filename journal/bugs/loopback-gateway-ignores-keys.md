# A loopback gateway served requests without a key although the pool had keys

**How it showed.** Found by reading. A plaintext gateway on loopback never required a key, so a reverse proxy on the same machine
exposed every model. With TLS it required one only while the pool had one, so revoking the last key, as after a leak, opened it.

**Cause.** The default depended on the transport and on the current number of keys. Neither says whether the operator means to
restrict access.

**Fix.** Creating the first key says so. A loopback gateway requires a key if the policy has one, or has
`has_revoked_client_key`, which a revocation sets and nothing clears. The flag is in the policy, so gateways store it, and backups and
forced restores keep it. `--allow-anonymous` is the only way back.

A pool whose last key was revoked under 0.4.0 has no record of that in its policy, and stays open until its next key is created. The
changelog says so.

**Tests.** `ClientKeysTest.defaultChecksEveryPresentedKey`, `revokingTheLastKeyDoesNotOpenALoopbackGateway`, and
`UnconfirmedChangesTest.policyRecordsThatItsLastKeyWasRevoked`.

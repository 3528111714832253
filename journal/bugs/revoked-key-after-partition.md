# A gateway that returned from a partition served a revoked key

**Found by** a model-run black-box test of the controllers: up to 31 results for a key, 0.7 to 1 s after its revocation was acknowledged.

**Cause.** An I/O thread checked the key against the stale policy. The routing loop then applied the new policy, regained its lease, and admitted the call.

**Fix.** `BackendCall` carries the checked revision, and checks the key again on the routing loop if the policy has changed. Refusals for size, also after decompression, are confirmed against the policy that set the limit. It costs one comparison per request.

**Test.** `ClientKeysTest.keyThatIsRevokedBetweenItsCheckAndTheAdmissionIsRefused`.

# `certificates` signed with a key that did not belong to the authority

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** With a new `ca.crt` beside the old `ca.key`, the command exited with 0, and a gateway adopted an invalid
certificate.

**Cause:** The two files were never compared.

**Fix:** The issuer is the certificate in `ca.crt` that belongs to the key; without one, nothing is written.

**Test:** `CertificateAuthorityTest.keyOfAnotherAuthoritySignsNothing`.

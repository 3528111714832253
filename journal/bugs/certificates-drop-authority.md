# `certificates` removed the second authority during a rotation

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** Step 2 of the rotation replaced a worker's `ca.crt` with the new authority alone, which cut the worker
off.

**Cause:** The output's `ca.crt` was always overwritten.

**Fix:** It stays if it already has the issuing authority.

**Test:** `CertificateAuthorityTest.renewalKeepsTheOtherTrustedAuthorities`.

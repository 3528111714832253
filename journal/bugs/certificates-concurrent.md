# Concurrent first uses of `certificates` created different authorities

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** Four commands in parallel exited with 0, with certificates that did not trust one another.

**Cause:** The check for an authority and its creation were not atomic.

**Fix:** The creation holds a file lock.

**Test:** `CertificateAuthorityTest.concurrentFirstUsesCreateOneAuthority`.

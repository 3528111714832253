# After a rotation of the authority, `up` stopped the cluster and failed

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** `up` exited with "ca.key is not the key of any certificate", and left the nodes stopped.

**Cause.** It stopped them, and then issued every certificate again with the old key.

**Fix.** It issues first, and keeps the existing certificates if it lacks the authority's key and needs no new host.

**Test.** `UpCommandTest.restartKeepsCertificatesOfAnotherAuthority`.

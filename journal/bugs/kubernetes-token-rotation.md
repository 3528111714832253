# On Kubernetes, a rotated root token needed a restart

**Found by:** the project's own records, as a documented limit.

**How it showed:** The manifests copied the secret once, in an init container, so the old token stayed valid.

**Cause:** Kubernetes mounts a secret as root's file that the pod's group can read, and token files had to have mode 0600.

**Fix:** A token file may have mode 0440 if root owns it, and the manifests mount the secret itself. No pod was run.

**Test:** `SecretFilesTest.readsATokenAsKubernetesMountsIt`.

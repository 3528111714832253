# The image could contain the authority's key and the admin token

**Found by** a model-run audit of the deployment files. No image was built.

**Symptom.** Any image built after the Kubernetes steps would have held `ca.key`, `admin.token` and every node's key.

**Cause.** The Dockerfile copied its whole context, the unpacked release, and those steps created the secrets there.

**Fix.** It copies only the installation, `Dockerfile.dockerignore` keeps everything else from the builder, and the steps use another directory.

**Test.** `DeploymentFilesTest.imageGetsOnlyTheInstallationFromItsBuildContext`.

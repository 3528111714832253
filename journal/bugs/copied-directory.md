# Commands for a copied cluster directory controlled the original

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** `set quota --dir COPY` changed the original, and `down --dir COPY` killed it.

**Cause:** `cluster.json` holds absolute paths and ports.

**Fix:** `ClusterManifest.readFrom` refuses a file whose recorded directory has another `cluster.json`. A moved directory
still opens.

**Test:** `ClusterManifestTest`.

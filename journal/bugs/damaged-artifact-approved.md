# A damaged artifact could be approved, and no push repaired the approval

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** One bit of a stored chunk manifest flipped before the approval. After another push `artifacts verify`
passed, but no load did. A truncated file could be approved too.

**Cause:** An approval records the manifest's hash, and the lookup checked only the manifest's header.

**Fix:** The store keeps a checksum beside each manifest, and a lookup checks it and the file's size. At first, a manifest of 0.3.0, which
has no checksum, was still trusted, and a model-run test of upgrades had a damaged one approved. Now a lookup hashes the content if the
checksum is missing or wrong, and rebuilds the manifest.

**Limit:** An approval that an earlier release made with a damaged manifest keeps its hash. Revoke that digest, and approve it again.

**Test:** `StoreNodeTest.damagedManifestIsRebuiltBeforeItsApproval` and `truncatedArtifactCannotBeApproved`.

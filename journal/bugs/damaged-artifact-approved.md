# A damaged artifact could be approved, and no push repaired the approval

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** One bit of a stored chunk manifest flipped before the approval. After another push `artifacts verify`
passed, but no load did. A truncated file could be approved too.

**Cause:** An approval records the manifest's hash, and the lookup checked only the manifest's header.

**Fix:** The store keeps a checksum beside each manifest, and a lookup checks it and the file's size. An artifact that an
earlier release stored gets its checksum at its next push.

**Test:** `StoreNodeTest.damagedChunkHashCannotBeApproved` and `truncatedArtifactCannotBeApproved`.

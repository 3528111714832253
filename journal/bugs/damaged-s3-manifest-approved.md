# An S3 artifact with a damaged manifest is approved

**Found by:** a model-run black-box test of upgrades.

**Symptom:** With one bit of the stored manifest flipped before the approval, the approval
gets status 200. After another push, `artifacts verify` passes and every load fails (2 of 2
runs). With an intact manifest the model serves.

**Cause:** The approval records the hash of the damaged manifest. Only the bundled store has the
checksum of [an earlier fix](damaged-artifact-approved.md); `S3Store.findArtifact` has none.

**Fix:** none; the bug is open, and no fix was attempted. Proposed: write and check the checksum
in S3 too, and have `artifacts verify` compare the manifest with the approved hash.

**Test:** none in the repository.

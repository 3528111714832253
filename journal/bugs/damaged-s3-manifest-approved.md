# An S3 artifact with a damaged manifest is approved

**Found by:** a model-run black-box test of upgrades.

**Symptom:** With one bit of the stored manifest flipped before the approval, the approval
gets status 200. After another push, `artifacts verify` passes and every load fails (2 of 2
runs). With an intact manifest the model serves.

**Cause:** The approval records the hash of the damaged manifest. Only the bundled store has the
checksum of [an earlier fix](damaged-artifact-approved.md); `S3Store.findArtifact` has none.

**Fix:** The marker that each push and approval writes now holds the manifest's SHA-256. If the two differ, the lookup computes the
manifest from the content, and replaces a damaged one. An object of its own for the checksum would have needed another
permission for the controllers, and another step in each deletion.

**Cost:** The first approval of an artifact that an earlier release pushed reads all of it.

**Test:** `S3StoreTest.damagedManifestIsRebuiltBeforeItsApproval`.

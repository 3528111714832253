# A leaked node key, or write access to the S3 prefix, is trusted

**Found by** the project's own records, as two documented limits.

**Status: limits of the design, unchanged.** Every promise assumes that nodes and the store's writers do not lie.

**A node's key.** There is no revocation list, and open links outlast a rotation. The remedy is in [security](../../docs/security.md): rotate the authority, and restart the nodes one at a time. Revoking one certificate would need a list in the policy that the store and starting controllers lack; it was not attempted.

**The S3 prefix.** A writer can delete artifacts and registrations, which no client of S3 can prevent. Only the bucket's access policy can.

**Test.** `LinkTest.removalOfAnAuthorityClosesTheLinksOfItsCertificates` is expected to fail: even the rotation leaves the leaked certificate's open link usable. Revoking one certificate has no interface that a test could call.

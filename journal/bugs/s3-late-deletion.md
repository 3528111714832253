# A delayed S3 deletion removed an artifact that was approved afterwards

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** A proxy answered the first DELETE with 504 and delivered it 3 s later, after a new push and approval.

**Cause:** The SDK's retry hid the failed attempt, so `artifacts gc` removed the marker that refuses pushes. Only the
collector's own clock bounded its attempts.

**Fix:** `S3Deletion` keeps the marker if any attempt failed. Every attempt is signed with a time from before the marker, so
the server refuses it 15 minutes later, and the marker outlives that by the clock skew that S3 accepts. A presigned URL
worked too, but puts a usable signature in the logs of proxies. The HTTP client must not repeat a request unnoticed, as
`HttpURLConnection` did for one without a body. A conditional deletion does not
help, since a second push has the same entity tag.

A second test paused the collector for 905 s between two attempts, with the same loss. Each retry therefore checks the idle
time again too. SeaweedFS accepted a signature that was 10 minutes old, and refused one of 16.

**Cost:** After a failed attempt, that artifact cannot be pushed for 31 minutes.

**Test:** `S3FaultsTest.pushIsRefusedWhileAFailedDeletionMayStillArrive` and
`slowDeletionKeepsItsSigningTimeAndBlocksNoLaterPush`.

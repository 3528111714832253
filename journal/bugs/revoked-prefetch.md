# A revoked artifact was still prefetched

Found by a review.

**Cause.** The worker's excerpt did not name the models of prefetches, so it could not check them.

**Fix.** It names those of the latest eight. The worker starts only approved prefetches, and cancels revoked ones. One that an earlier leader ordered runs to its end.

**Cost.** Under a leader of 0.3.0, a worker prefetches only for models that it holds.

**Test.** `PolicyExcerptTest.prefetchNeedsAnApprovalAndEndsWithIt`.

# A repeated change of members got 404 or 409

**Found by** a model-run review. A 503 asks for a repetition, but a committed `members replace` then failed with "there is no member".

**Cause.** Unlike [other changes](repeat-after-503.md), it left no record of its request.

**Fix.** The handover records the request's hash. An identical request succeeds while the epoch that it began lasts. Accepting every request that is already in effect was rejected, because a misspelled `members remove` would succeed.

A later lead, that a second removal and addition of one member could be taken for a repetition, is refuted. Each of those requests begins an epoch, which ends the previous record, and one request cannot both remove and add an id.

**Tests.** `MemberChangeTest.onlyTheChangeThatBeganTheEpochCanBeRepeated` and `secondRemovalAndAdditionOfAMemberIsNoRepetition`.

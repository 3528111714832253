# A repetition got 409 or 412 after a recovery through the gateways

**Found by** a model-run check of durability on 0.5.0. The leader crashed before its reply, beside an absent member. The repeated creation of a key got 409, although nobody had the secret.

**Cause.** Every new epoch cleared the unacknowledged changes, which is right only for a state that may predate the replies.

**Fix.** A witnessed epoch keeps them if a majority of the members has shown its log. Keeping them always was rejected: the gateways do not witness the entry that precedes a success reply, so a lagging log would let a repetition replace a secret that is in use. That remains possible with an old disk from the moment between a creation and its reply.

**Test.** `WitnessRuleTest.epochKeepsTheUnacknowledgedChangesOnlyWithTheLogsOfAMajority`.

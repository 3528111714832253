# A follower refused a new token, and accepted a revoked one

**Found by:** a model-run black-box test of the controllers. The second half was a documented limit of `GET /v1/members`.

**How it showed:** A body over 64 KiB with a token that the same follower had just returned got 401 in 20 of 20 rounds.

**Cause:** `AdminServer` judged named tokens by the follower's applied state, before reading a large body and for routes that
need no leader.

**Fix:** Only the leader decides on a named token. The follower asks it before it reads the body, and answers 503 if no
leader does.

**Cost:** Without a leader, `members` needs the root token.

**Test:** `AcknowledgementTest.onlyTheLeaderDecidesOnANamedToken`.

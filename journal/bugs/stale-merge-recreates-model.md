# A stale merge recreated a deleted model

**Found by:** a model-run test of the per-model admin API on real processes.

**How it showed:** One client read the pool, another deleted a model, and the first merged that model with a new digest and its old
revision. It got 200, and the deletion was lost. `If-Match: *` likewise created an absent model. In the other direction, `diff` said that
`apply` would refuse a file after which only a rollout had progressed, although `apply` accepted it.

**Cause:** A merge compared the revision of each model that exists, and a deleted one has none. `*` meant "unconditional", which is right
for the pool, because that always exists. `diff` had its own copy of the rule for stale files.

**Fix:** A deletion revokes the model's digests, so a merge now looks for a later revocation for each absent model. A model without a digest
leaves no revocation, and a list of deleted names was not worth its bytes. The state keeps only the last revision that deleted such a model, and a merge from
before that revision creates no model. A `PUT` of one model refuses `*`.
`diff` asks the leader, with `If-Match` on `GET /v1/pool`.

**Test:** `ModelRoutesTest`.

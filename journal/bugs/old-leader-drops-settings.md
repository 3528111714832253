# During an upgrade, an older leader dropped acknowledged settings

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** `set quota` under a 0.2.1 leader removed another model's `max_request_size` and `prefetch`.

**Cause:** An edit sends the whole pool, and the older leader's copy lacks the keys that it does not know.

**Fix:** Each controller reports its schema version, and `SchemaCheck` refuses a change that adds a key which a member may
not know. Keeping a second copy in a field that old leaders preserve was rejected: it cannot tell a dropped key from a
removed one. A member that is down cannot be asked and blocks nothing, so upgrade it before it starts.

**Cost:** 0.3.0 reports no version either, so `canary`, `max_request_size` and `prefetch` cannot be added while such a
controller runs.

**Test:** `SchemaCheckTest`.

# What protects each kind of stored object

Release 0.5.0 added environments, labels and tenants to the policy. Each bypassed one of the mechanisms that protect models and digests, and
checks of that release found five such gaps one by one. To find the rest, every kind was set against every mechanism. `StoredObjectsTest` runs the table.

| Kind | Repetition | Stale revision | Delay | Merge of others | Backup | Forced restore from the gateways | Token for other models |
|---|---|---|---|---|---|---|---|
| A model's settings | One revision | 412 | 503 | Kept | Restored | Kept | 403, not shown |
| A deleted model | One revision | 412 | 503 | Kept | Needs `reapprove` | Kept; **a stale merge recreated it** | 403, not shown |
| A revoked digest | One revision | 412 | 503 | Kept | Needs `reapprove` | Needs `reapprove` | 403; **a refusal named its model** |
| A revoked environment | One revision | 412 | 503 | Kept | Needs `reapprove` | **Needed no `reapprove`** | 403, not shown |
| A label | **`revoke` took a second digest** | 412 | 503 | Kept | Restored | Kept | 403, not shown |
| A tenant's settings | **Acknowledged without effect** | **Reverted by a merge** | **Reverted by a merge** | Kept | Restored | Kept | 403, not shown |
| A removed tenant | One revision | **Recreated by a merge** | 503 | Kept | Restored | Kept | 403, not shown |
| A key or a token | An unseen secret is replaced | Has no revision | **A late revocation took its successor** | Kept | Untouched | Stays revoked | 403 |

The bold cells failed, and now match the rest of their column. In every row, a delay counted only from the arrival at the leader, and only within
one term. Drains share the order of arrival, but are outside the test, because their routes need a planner. The gateways and the controllers'
members have [their own rules](witness-recovery.md), and no order of arrival.

## Choices

**Where a tenant's revision lives.** The state machine could derive it, with the names of removed tenants, at no cost for the gateways. But a
member of 0.5.0 would not derive it, and a forced restore from the gateways would lose it. So the leader writes it into the policy, as for a model.
Removals get one revision for all tenants, because the settings travel with every update.

**How a delayed call is recognized.** Dropping a call whose caller has closed its connection was the first idea. A server cannot tell that from
a half-closed connection without writing to it, and the caller's close may be delayed too. Forwarding the call's age misses a delay on the
link to the leader. Reading the leader's clock first covers that for one round trip. One order for all objects would have been less code, but
it refuses unrelated calls that have waited for the same election.

**Where a label's repetition is decided.** The command could read the history, but a team's token may not, and 1,000 changes can take seconds.
The leader decides it in the same step as the commit, which also protects the commands of 0.5.0.

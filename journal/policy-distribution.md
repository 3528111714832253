# Sending the policy to 4,000 workers, and applying 2,000 models

All figures are from a 32-core machine that was shared with other work.

## Distribution

A whole policy for each of 4,000 links would be encoded and buffered 4,000 times. The leader encodes each update once and writes the same frame to every link. Nodes at one of the last 16 revisions get a difference.

A gateway may relay a revision in between, so that a difference no longer fits. The first version resent the update to any node that still lagged after 1 s. Under load, that sent whole snapshots again to the slowest nodes, which `NodeSessionsTest` caught. Now the leader resends only when a node reports a revision inside a gap that a difference skipped.

`mvn test -pl controller -am -Dtest=NodeSessionsTest -Dmodelpool.models=2000`, 4,000 sockets with their clients in the same process, before the planner was attached, one run each:

| | Resend on a timer | Resend on evidence |
|---|---|---|
| Snapshot on all new sessions | 4,235 ms | 2,142 ms |
| From the `PUT` to a difference on all | 237, 171, 180 ms | 197, 167, 105 ms |

## `apply` with 2,000 models

Wall seconds of `modelpool apply -f FILE`, JVM start included, three controllers. The rows ran one after another, under different loads.

| Version | First apply, 2,000 new digests | One changed quota |
|---|---|---|
| First | 2.97 | 1.71, 1.62, 1.43 |
| File parsed while the HTTP client starts | 2.63 | 1.66, 1.43, 1.31 |
| Also `modelpool train` (load average 75) | 2.86 | 1.10, 0.95, 1.44 |

Without the cache, a trivial command took 1.1 s, so JVM and HTTP client start-up dominate. The first apply adds about 1.2 s, probably for its 2,000 store requests, 16 at a time on a cold client. It misses the goal of 1.5 s. A batch lookup in the store is the next thing to try.

## The pool file

YAML goes through snakeyaml-engine directly, which resolves aliases and merge keys. Of 53 files saved or typed in other ways, none was misread; two with quoted numbers were refused, and are now accepted. Derived values (`memory`, `burst`) are flagged rather than printed, because `get` followed by `apply` would otherwise freeze them.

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

## Excerpts for workers

On real machines, the first policy of 602 models took 14.3 s to reach 4,000 workers (real-machines.md). A model takes about 200 bytes, so the leader had about 500 MB to send over a link of about 90 MB/s. After 500 ms each of the 40 gateways also sent the whole policy to every worker that lagged.

| Option | Bytes on the leader's link, 602 / 2,000 models | Why not |
|---|---|---|
| Whole policy | 500 MB / 1.6 GB | |
| Compression (on paper) | 150 MB / 500 MB | A digest and a manifest hash are 64 random bytes for each model. Every worker still parses every model. |
| Fan-out through gateways (on paper) | 5 MB / 16 MB | Each gateway sends 12 to 40 MB on the link that carries receipts, and every worker still parses every model. |
| **Excerpts** | 0.3 MB, and at most 4 MB with full workers | Chosen |

A worker reads only the models of its replicas, so an excerpt has just those. It needs no base revision, which removed the gateways' store of earlier snapshots.

- **A stale sender.** If an excerpt omitted a model that the worker has, the worker could neither keep nor drop the replica. So an excerpt also lists the models that were asked for and are gone, and the worker ignores one that does not name all of its models. The leader names those of the last report and of every assignment since, which is a superset.
- **The excerpt is inside the assignment.** As a separate message, a gateway's excerpt of the same revision could arrive in between and remove the new model.
- **A mistake.** The first version removed the relayed `PolicyUpdate` from the dispatch protocol. During an upgrade, a new worker that was cut off from the controllers then ignored the old gateways, which violated P4. Workers accept it again, and gateways are upgraded last.
- A worker that a gateway has brought ahead of its leader rejects a load of a new model, and the planner places it again. That takes a leader link that is 500 ms late.

`NodeSessionsTest` with 2,000 models on loopback, one run on a busy machine: 4,000 new sessions had their first policy after 1,388 ms instead of 2,184 ms. A small change costs more, because each worker's message is encoded separately: 239 to 313 ms instead of 155 to 221 ms.

## Who needs a relay

A gateway relays a revision to the workers that lack it, and learned which ones do from their replica tables. Every revision therefore sent a table on each
link: 160,000 with 4,000 workers and 40 gateways.

| Option | Verdict |
|---|---|
| A worker announces that it has no leader | Not built. Every failover then sends the same 160,000 messages |
| A worker without a leader polls a few gateways | Not built. One that reaches only one gateway could miss the 5 s of P4 |
| **The leader tells the gateways which workers lag** | Chosen: one `AppliedRevision` for each gateway, 0.5 s after the revision |

A worker with a leader now sends no table for a revision, except to a gateway that relays it. So a gateway that gets no report, because it is cut off from the leader
or runs 0.4.0, pays one excerpt and one table for each worker. The report covers only the leader's directory, since a gateway may know more workers.
Gateways wait 1 s instead of 0.5 s before a relay, so that the report comes first. The counts follow from the protocol and its tests; they were not measured at 4,000 workers.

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

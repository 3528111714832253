# Garbage collection, forced restores and store access

## An approved digest could lose its artifact

`PUT /v1/pool` skipped the store for digests that were approved when the request arrived, and kept their entries until its commit. If another change revoked such a digest in between, `artifacts gc` could delete it (its idle time counts from the first approval), and a request with `reapprove` then approved a digest without an artifact. `ApprovalRaceTest` has that interleaving.

| Option | Result |
|---|---|
| Look every digest up on every change | A revocation would need the store, which may be down |
| Restart the idle time at a revocation | The same |
| Decide inside the serialized change (**chosen**) | A digest must be approved in the state that the change replaces, or have been looked up for this request. Otherwise the request looks it up and tries again |

Two more orders are closed with it. The leader accepts a lookup for 5 minutes, half of the lowest `--min-age`, so a paused leader cannot commit on an expired protection. `GET /v1/pool` waits for changes that are already decided, so `gc` cannot read the approvals between a decision and its commit.

A power loss of the store could still undo the reset of an idle time between a lookup and its commit, so the store now calls `fsync` on each manifest before it answers. In a Python loop over 2,000 files, three runs, that took 0.42 to 0.68 s with an `fsync` after each reset, and 0.27 to 0.47 s with all resets of a request first (chosen). It was not tested with a power loss.

## A forced restore undid revocations

With every log lost, the backup became the state, and its higher epoch made the nodes accept digests and client keys that had been revoked since. A stale surviving log did the same without any file. The gateways have every acknowledged change, and dial the controllers while there is no leader, so the restoring controller now asks them.

| Option | Result |
|---|---|
| Refuse if a node reports a newer revision | Safe, but it says neither what changed nor how to go on |
| Drop the revoked digests from the backup | After a rollout and a revocation, the model has no digest left: an outage |
| Treat the gateways' policy as the newest log (**chosen**) | The existing check against revocations applies, `--keep-models` continues with the newer pool, and a cluster without any backup can be recovered |

Workers are not asked: they run models unsandboxed, and nothing else takes a policy from them.

## Named tokens and the store

The store knew only the root token. Having it ask the controllers needs a new option on every store; passing uploads through a controller puts gigabytes on the leader. The leader now obtains a grant from the store, signed with the root token that both already have. The store sets the expiry, so no clocks are compared.

## Found by following the guides

- Replacing `tls.crt` one second before `tls.key` failed 5 of 1,030 new connections, because a node loaded the mismatched pair. It now signs and verifies one byte first, and otherwise keeps the previous pair.
- With `MODELPOOL_CONTROLLERS` exported as the deployment guide says, `apply --dir DIR` would have gone to those controllers. The command line now takes precedence.

## What a forced restore can prove

The first version answered before the fence (70 results from a revoked digest), took any one gateway as proof, and revived revoked admin tokens.

- **Proof.** A revocation is fenced through a blocking set, so a majority of the registered gateways includes one that knows it, provided that each has caught up since its start. A running majority of controllers proves the same. Otherwise the restore is refused. Stored logs alone prove nothing, because they may be old.
- **A running quorum** went on acknowledging while its log was read. The random-fault test lost four writes that way on 0.2.1. The members are now stopped first. The checks run once before that too, so that a refusal stops nobody.
- **Tokens.** Dropping them all would break every dashboard after a restore. Putting them into the policy would let a gateway supply one. The policy therefore lists only an id of each valid token, and a restore keeps those. A list of revoked ids would grow, and would miss what 0.2.1 revoked.

## Revoked credentials

A token was checked when its call began, so a change that waited for the store committed 5 s after the revocation. `Author` carries the token's hash to the queue of writes, where it is checked again.

A grant lasted 2 minutes and could delete an approved artifact.

| Option | Verdict |
|---|---|
| The leader tells the store to end all grants | A revocation would need the store |
| Grants last 6 s, and the revocation waits for the last one (**chosen**) | It waits only after a recent grant or election |
| The store marks what was looked up for an approval | Pushing an approved digest to a replaced store leaves it unmarked |
| Only the leader deletes (**chosen**) | It gets a grant, then reads the approvals. The store's idle time of 10 minutes covers an approval that the read misses |

## Large queries

The leader spends at most a fifth of its time, and 50 MB/s, on `/v1/status` and `/v1/models`. Beyond that, callers wait and share a reply that is computed after they have arrived.

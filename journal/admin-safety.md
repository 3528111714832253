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

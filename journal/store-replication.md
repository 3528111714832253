# Three stores without consensus

## Problem

A confirmed push had one copy, until a worker had prefetched it. For an unapproved artifact that was never, and for 2 GiB on real
machines it took 102 to 332 s. [The bug's file](bugs/store-lost-disk.md) lists four designs without a second store, and why none closes
that window.

An artifact never changes and is checked against its name, so two stores cannot disagree about its content. They can only disagree
about whether it exists, and the only hard case is a deletion that races a push, an approval or a refill.

The options below were compared by reasoning about their failures. Only the chosen ones were built.

## Who writes the copies

| Option | Why not, or why |
|---|---|
| The client uploads to each store | A plain `PUT`, and a client or controller that knows one URL, would still get one copy. The pusher's link, often the slowest, would carry the file three times |
| **The store that gets a request passes it on** | Every caller gets the guarantee, also during an upgrade, and clients need only fail over. The copies start after the first has been synced, so a push takes two transfers in sequence |

A call between stores is the public call with `?store=ID`, so there is no second protocol. A store refuses an id that is not its own;
otherwise a wrong address in `--store-peers` would let one disk count twice.

Once a majority has answered, the others get as long again, and at least 300 ms. Then their calls are cancelled, and a refill completes
the copy. Letting them run on would need a bounded queue for a store that is slow for hours. The first version applied this rule to
lookups too. Then two empty stores could answer "absent" before the only one with a copy had, so a lookup now waits for all while a digest is missing.

## Deletion

| Option | Failure |
|---|---|
| A version for each artifact, and tombstones at a majority | A store with an empty disk forgets the tombstone. The next push, through it and a store that missed the deletion, gets a lower version, and the third store's tombstone **deletes a confirmed push** |
| Tombstones with a time | A clock that jumps deletes an artifact that was pushed again and approved, long after the deletion |
| Tombstones that list the pushes and approvals that they have seen | Safe, but each approval must then write a file, which a full disk refuses, and the lists need collecting |
| **A deletion needs every store, and replication never deletes** | `artifacts gc` waits for a store that is down. An old disk brings back unapproved artifacts, until the next collection |

The last fails only towards keeping too much. A deletion first reads the idle time from all stores, and then each deletes under its own
lock, by its own clock, if its copy is still idle. A push or approval in between therefore keeps the copies that it has touched. A store
remembers a deletion in memory, for longer than the deletion's grant lasts and until its current round of refills has ended, so
a refill that was planned earlier cannot commit. A refill carries the idle time over as a duration.

An approval needs a majority although one copy would do, because the cluster's registration and the new idle time must survive one lost disk.

## Grants

A grant lasts 6 s by the clock of the store that signed it. If another store accepted it, the wait after a token's revocation would depend on
synchronized clocks. So the signature now covers the store's id, and a credential is the list of all stores' grants.

## Finding damage

A store sends content with `sendfile`, and never sees the bytes. It therefore hashes each copy after a start and then daily, with pauses of nine times
the work, and at once if a file's size or modification time has changed. A damaged copy is not deleted: it stops counting, so that
another store or a worker replaces it. The manifest is a function of the content, so it is rebuilt in place.

## Cost

Each store lists its own and the other stores' artifacts every 2 s, or less often if that would take over 2% of the time. A paused store
delays the first request of each client by 3.5 s, and each later push or approval by at least 300 ms.

## Tests

`StoreGroupTest` runs three stores behind relays that pause and throttle. `ReplicatedStoreTest` runs the commands against three processes under TLS.

# Stored fields that a release does not know

## Problem

After a downgrade from 0.5.0 to 0.4.0, one change silently lost the tenants, labels and batching ([bug](bugs/downgrade-drops-fields.md)). Those releases
cannot be repaired, but every later one can be made a safe target of a downgrade.

Protocol Buffers keeps unknown fields in a message that is copied. They are lost in three places: a message that is built anew, as a model is from the pool
file; an instruction in the log that is skipped; and the usage totals, which the leader sums in memory.

## Options

| Option | Verdict |
|---|---|
| Refuse to start on data with any unknown field | A follower would stop in a rolling upgrade, and no downgrade would be possible once a new setting was used |
| Refuse a change that drops an unknown field | It would refuse revocations, which remove an entry with its fields, and stall rollouts |
| Copy the fields to the entry's successor, and stop only at an unknown instruction (**chosen**) | One place, which every command passes before its commit |

A nested entry is matched by its first field, which is its name, digest or version. So a revoked digest takes its fields with it, and no other digest gets them.
Reserved numbers are dropped. A changed model is first checked by parsing it without unknown fields, so that reflection runs only after a downgrade.

The entries of gateways are not copied. They are derived from the running processes, and the leader would commit a new list for as long as it differed from theirs.
The same holds for the progress of a gateway's usage reports.

## Limits

A kept field is not acted on, and can become inconsistent with fields that the earlier release changes. A pool file from `get` does not show it.

# Power loss

Killing a process keeps the page cache, so only a power loss tests `fsync`. Three controllers and the store ran at 5c9b849 on
four virtual machines whose unsynced writes could be dropped. A fifth changed a quota in a loop, through each controller in
turn, and pushed 8 MiB artifacts in another. All four machines lost power at the same moment, three times in 85 s, and were
started again 3 s later, with no operator action.

| Loss | Last acknowledged revision | Revision read afterwards |
|---|---|---|
| 1 | 359 | 360 |
| 2 | 846 | 846 |
| 3 | 1,301 | 1,302 |

None of 1,851 acknowledged changes was lost; twice the change in flight had been committed too. All 44 acknowledged artifacts
passed `artifacts verify`. The log was compacted several times on the way, since a snapshot is taken every 256 entries.

At ae75896, three controllers ran on loop-mounted ext4 file systems, which were shut down together without a flush of the journal.
Seven such losses, three of them with full disks, lost no acknowledged change. The store and the gateways were not part of that run.

Not done: a control run with `fsync` removed, which would show that this set-up detects its absence; and torn blocks, which
these disks do not produce. The driver was a throwaway script.

# Random outages of zones on real processes

## Problem

Recovery through the gateways had been checked in a [model](witness-recovery.md) and by two power cuts on real processes.
Neither shows what a real disk keeps, or what happens when a recovery meets a replaced gateway or a partition.

## Design

`benchmarks/promises/run.py --outages` reuses the load, the observers and the checks of the [independent check](independent-check.md),
on three controllers, three gateways and six workers in three zones. About 200 requests/s, a counter that changes twice a second, and
a rollout and a revocation every few seconds continue through all faults.

| A real power cut | How the run imitates it | What SIGKILL alone would hide |
|---|---|---|
| Loses unsynced writes | Controllers and gateways have ext4 on a loop device, which is shut down without a flush of its journal | A missing `fsync` |
| Sends no reset | The router drops the node's packets first | Every wait for a timeout |
| Ends the kernel | The node gets a new network namespace | A gateway takes an unchanged namespace as proof that its predecessor has exited |
| May bring back a snapshot | An old disk is a copy of the blocks | Copied files are recognized, so the unsafe case would never occur |

Six kinds of episode follow each other at random. Each ends only when all nodes are ready, three gateways vote, and a revocation has been
acknowledged. Where `docs/controllers.md` promises a recovery, the absent nodes stay away until a revocation has been acknowledged without
them. At most one disk is old at a time, because two are a documented limit. Workers and the store keep their unsynced writes.

The short run in CI has one episode with every kind of fault. It follows the revocations and the outage of the controllers, and 15 s of random
faults of single nodes follow it.

## Runs

Both ran on two to four CPUs that other work shared, at load averages of up to 92.

| | 9a557c62, seed 1 | A development build, seed 2 |
|---|---|---|
| Duration; episodes | 38 minutes; 71 | 39 minutes; 76 |
| Power cuts of a node; of the whole pool | 342; 19 | 369; 21 |
| Old disks of controllers; of gateways | 16; 4 | 17; 6 |
| Empty disks of controllers; of gateways | 8; 14 | 13; 11 |
| Gateways replaced under a new id | 34 | 27 |
| Requests; changes; revocations | 462,647; 3,036; 290 | 480,378; 2,867; 290 |
| Lost changes, stale reads, revoked results, wrong replies, excess admissions | None | None |
| Verdict | The harness failed; see below | Passed |

The time from a fault, or from the last start, to the next acknowledged change, as median and maximum:

| Episode | Seed 1 | Seed 2 |
|---|---|---|
| A zone loses power | 3.4 s, 6.0 s | 3.2 s, 3.5 s |
| A zone is cut off | 4.7 s, 7.0 s | 2.9 s, 6.0 s |
| A controller loses power while another zone is cut off | 12.9 s, 13.9 s | 14.2 s, 17.7 s |
| The pool loses power, and one zone stays off | 14.7 s, 22.3 s | 14.1 s, 21.5 s |

The last two include the start of JVMs on the busy CPUs, and the 3 s for which members wait for an absent one.

### An unbroken hour

At ffa3b817, with seed 5, on two CPUs that builds and tests also used, at load averages of up to 265. Its 113 episodes had 550 power cuts of a node, 34 of the whole pool, 35 old and 28 empty disks
of controllers and gateways, and 44 replaced gateways. Of 730,189 requests, 4,535 changes and 453 revocations, no change was lost, no read was stale, nothing revoked was served, and no quota was exceeded.
The next acknowledged change came after at most 6.9 s when a zone was cut off or lost power, and at most 18.5 s after a power cut of the pool without one zone.

**The run failed P6** in 5 of 2,888 samples, which span 3 s of its second episode. A build was running on the same CPUs: the workers took 35 to 75 s to start after a power cut, and each non-critical model
process 4 to 8 s. One standard model still had neither of its two reserved replicas 10 s after the fifth worker was ready. A bulk model without a reserve had loaded by then; why it came first was not traced.

## What went wrong

- The first run ended after 38 minutes because the thread that rolls out digests had died, and the harness lost its exception. The second
  run showed the cause: one digest is a byte larger than the other, so its rollout raises the reserve's memory, and gets 409 while fewer
  than three workers are back. That is as documented. The harness now repeats such a rollout while half of the workers are out.
- A run at cd22ced6 ended after 17 minutes and 31 episodes, because a controller got `EIO` from its disk after a power cut. The kernel's log showed
  that four of the six file systems had not been unmounted: a mount namespace that another program had created meanwhile held copies of the
  mounts, so `mount` attached the file system that had been shut down. Each mount now uses a new copy of the image. No promise was violated in that run.
- The quota check was quadratic in the admitted requests, and the durability check in the reads. With a segment tree and a sweep, all checks
  of 460,000 requests take half a minute. On the first 25,000 requests, the old and the new quota check gave the same excess for three models.

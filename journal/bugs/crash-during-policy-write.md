# A power cut during a gateway's write of its policy blocked the controllers' recovery

**Found by** `ControllerRandomFaultsTest` on a busy machine. After a power cut, three of four controllers and two of three gateways returned with their own disks, and no change was acknowledged for 90 s. The proposer logged that one of the two gateways had not confirmed the log. That gateway's directory had a new `policy`, an older `resumable`, and the next `resumable` as `partial.tmp`.

**Cause.** `PolicyStore` replaced `policy`, and then the file `resumable`, which names the inode of `policy`. A crash between the two left a directory that looked like a copy, so the gateway was no [witness](../witness-recovery.md), and could not resume without a controller either. The window was about two syncs in each revision, and all gateways write at the same time. A SIGTERM during a write had the same effect, because the interrupted write counted as failed and deleted `resumable`. No acknowledged change was at risk.

**Fix.** The policy is written as `policy.next`, then `resumable` names it, and then it is renamed. A start completes the rename if `resumable` names `policy.next`. The files keep their format, and a write costs a fifth sync. A write that the shutdown interrupts confirms nothing and deletes nothing.

**Tests.** `PolicyStoreTest.interruptedWriteLeavesAResumablePolicyWithEveryConfirmedRevision`, and the two tests that begin with `crashBefore`.

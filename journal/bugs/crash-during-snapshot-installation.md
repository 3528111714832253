# A controller that crashed while it installed a snapshot never caught up

**Found by** `ControllerRandomFaultsTest`, once in CI. The test kills a restarted controller at a random time during its catch-up.

**Symptom.** The controller started at log index 992, was killed, started again at index 1,023, and logged `gap between start index 993 and first entry to append 1024`. It then stayed at "catching up" for good.

**Cause.** Ratis 3.3.1 publishes a received snapshot first, and closes and purges the log afterwards, on another thread. The kill fell in between. At the next start Ratis purges only the closed segments before the snapshot, so the open segment that ended at 992 stayed. Entry 1,024 had a newer term, so Ratis rolled to a segment that starts at 993, and rejected the entry. It chains each append to the previous one's future, so every later append failed too, and it reports none of this to the state machine.

My first guess was an empty open segment, because the message comes from the branch for a segment without entries. Ratis deletes such a file when it loads the log; the empty segment was the one that it had just rolled to.

**The other steps of an installation**, from reading its source:

| Case | Effect in 0.4.0 | Now |
|---|---|---|
| A crash during the transfer | The partial file stayed forever | Deleted at each load of a snapshot |
| A crash between the renames of `sm` to `sm.tmpDATE` and of the new directory to `sm` | No snapshot was found, so the log counted as damaged or empty | The old snapshot is moved back |
| A power failure after the renames | The new file might not be synced, and the old one was deleted | The file is synced before the renames |
| A crash before the purge, or a purge that a second installation drops from the writer's queue | The reported failure, or a gap between segments | Segments that end before the snapshot are deleted before Ratis starts |
| The log extends beyond the snapshot and has another term at its index | The entries of the other history stayed, and the member could have sent them as a leader | The member restarts its Raft server, which drops them |
| The log extends beyond the snapshot and agrees with it | The writer expected the index after the snapshot, and closed the server at the next entry | The same restart, which keeps the log |
| A vote request after the purge and before the snapshot is loaded | The candidate's log was compared with the previous snapshot, so a candidate without confirmed entries could get the vote. Not reproduced | Refused during the load |

**Any other failure of the log.** An append whose future fails now stops the Raft server, which the supervisor starts again. A request that Ratis rejects before it touches the log does not: the leader repeats such a request until the member asks it to step down, and restarts would keep the member from asking. After two failures that are no I/O errors, with no catch-up in between, the member discards its log behind a barrier, as it already did after two failed starts. That last step has no test, because no known state of the files makes Ratis fail twice any more.

**Tests.** `SnapshotInstallationTest` builds the files of six crash points and the two longer logs. `FollowerSafetyTest` covers the vote and the two kinds of failed append.

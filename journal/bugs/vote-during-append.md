# A follower confirmed an entry and elected a candidate without it

**Found by** a model-run comparison of Ratis 3.3.1 with its later commits.

**Symptom.** One follower that got an append and a vote request at once granted both in 209 of 500 trials. Three controllers behind a relay that only delayed messages lost a committed revision in 2 of 27 targeted trials, and then needed a forced restore.

**Cause.** Ratis checks an append's term under its lock, releases the lock, and then writes the entry. A vote in between compares the candidate's log with one that lacks the entry, and the append still succeeds (RATIS-2644). The controller served both kinds of request on three threads.

**Fix.** `RaftRequestServer` passes one request at a time to Ratis. Before it confirms an append, it also checks that the term has not changed, that the term is stored, and that the entry is flushed.

**Ratis's other fixes after 3.3.1.** All 50 commits to its server were listed, and these were read:

| Commit | Defect | Here |
|---|---|---|
| RATIS-2645 | After a failed write of the term, the server continues in that term | Reproduced: the repeated append succeeded. The member now stops, as after any failed write |
| RATIS-2906 | An entry counts as written before its flush, at index 0 and after a truncation | The reply waits for the flush index. Not reproduced |
| RATIS-2902 | A snapshot drops queued writes, whose appends then never end | No append runs during an installation any more |
| RATIS-2761 | The start of an election does not take the server's lock | From reading: the election that loses this race is stopped, so no second leader results. A term that changes or is not stored fails the checks above |
| RATIS-2646 | A leader steps down late after it has seen a higher term | No read or lease relies on Ratis's own view of the leadership |
| RATIS-2834 | A transfer of leadership that fails at once stays pending | It needs a target that the leader has no appender for; the members of a group never change |
| RATIS-2719, 2731 | Closing the server can deadlock, with a concurrent cache eviction or failure to apply | Not handled, and not seen. The controller would stay unready until it is restarted; no data is at risk |
| RATIS-2717, 2722 | Entries within 9 bytes of the size limit; requests that a state machine rejects before the append | Neither occurs here |

**Tests.** `FollowerSafetyTest` holds the log's read lock, which stops the append exactly between its check and its write. Both of its tests fail on 0.4.0.

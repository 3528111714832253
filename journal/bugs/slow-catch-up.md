# A controller behind a slow link never caught up, or deposed the leader

**Found by** a model-run review of `MemberSupervisor`.

**Symptom.** Behind a proxy that passed 150 KB/s, a restarted member with about 1 MB to fetch was not ready after 45 s. With only the first fix, the leader's term ended during the transfer.

**Cause.** The snapshot was one request, and a link without a reply for 3 s is dialled again. Also, a member that applies nothing for 3 s asks the leader to step down, which is meant for a leader that sends only heartbeats.

**Fix.** A request carries at most 128 KiB of a snapshot, or 16 entries. The member asks only while heartbeats arrive; during a transfer none does.

**Limit.** One request, and so one change of up to 12 MiB, must still arrive within 10 s.

**Test.** `SlowCatchUpTest`.

# Running nodes lost the leader once all their controllers were replaced

**Found by** a model-run black-box test of the controllers.

**Symptom.** After the third `members replace`, no gateway or worker found the leader. A revocation got 503, and its digest kept serving.

**Cause.** `LeaderLink` dialled only `--controllers`, and a retired controller redirected to nobody.

**Fix.** The leader names the members in its welcome, and their successors when its term ends. Nodes dial those too. A retired controller redirects to the leader of its last poll.

**Cost.** None. The addresses are kept in memory, so `--controllers` must be current at a node's next start.

**Test.** `MemberChangeTest.nodeFollowsTheLeaderAfterAllItsControllersAreReplaced`.

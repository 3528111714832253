# Rollout records: replicate the decision, and route by it

[Committed rollouts](committed-rollouts.md) have since moved the records into the policy, and deleted the guessing for data without one.

## Problem

Black-box tests found 22 bugs in rollouts, with four causes: the state was only in the leader's memory, the absence of counted errors passed for health,
gateways routed to any ready replica, and signatures were compared late and partly.

## Where the state lives

The options were compared on paper.

| Option | Result |
|---|---|
| In `ModelPolicy` | Gateways would get it for free. But every stage, and every model's first load, would be a revision: `get` and `apply` would meet 412, and every worker would be told |
| In `ControllerState`, without a revision | Chosen |

A `RolloutRecord` changes in two ways. `RolloutRecords.applyPolicy` runs in the state machine, in the entry that changes the policy. The leader proposes stages, and acts on one only once it is committed.

Gateways get a `ModelRouting` from the leader. Assignments carry it too, and workers list it in their replica tables. So a gateway that cannot reach the leader
never sees a new replica without the routing that limits it.

## Choices

| Choice | Reason |
|---|---|
| An unloaded model first loads its proven version | A trial needs something to repeat requests on |
| A verdict waits for the attempts that had begun when it was due | With a deadline of 10 s, a version would be proven before its first timeout |
| A timeout counts only if the worker reports it promptly | A paused worker says nothing about the version, and a halt is permanent |
| A quiet model proves nothing while a gateway does not reach the leader | It may only look idle |
| An undo is marked by the change's summary | It is in the same log entry, and the command of 0.3.0 sends it too |
| An undo never halts | Its only fallback would be the version that the operator has just rejected |

## Stored data without records

`InitialRecord` takes the active version as proven if it alone has ready replicas, or if the history shows a return to the oldest digest. With no replica, a halted and a completed rollout look alike,
so [the earlier versions are verified](bugs/upgrade-revives-halted-digest.md), and the last good one serves if the active one halts.

## Tests

`RolloutPropertyTest` mixes eight kinds of digest with commands, lost workers, restarts and changes of leader, through production routers, and checks every reply.
One of 1,000 seeds found that a held canary whose blocked requests kept their slots never halted, because later attempts expired without running. Twenty attempts without a result halt it too.

On real processes (a critical `process` model, 180 ms, 20 ms of service, 50 requests/s, one run of 430 to 500 requests each), rollouts to a slow, blocking, crashing, failing, rejecting, incompatible and unloadable digest
all halted. Every request got a result; the worst p99 was 40 ms and the slowest request took 113 ms.

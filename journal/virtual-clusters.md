# Why there are still three virtual clusters

## Problem

Three fixtures run production code in virtual time, and each has its own links, workers and requests. A review proposed keeping one.

| Fixture | Runs | Replaces, so that a test can control it |
|---|---|---|
| `VirtualPool`, in `core`'s tests | Routers and slot schedulers | The leader, the lease and the quotas. A test writes each replica table, and sets a gateway's lease or token directly |
| `SimulatedPool`, in `core`'s tests | The leader and the workers' cores, and optionally routers | Raft, the lease and the quotas. Demand can be synthetic reports, so 4,000 workers need no requests |
| `World`, in `simulator` | All three cores, with a log, a network, faults and a check of the promises after each event | Only the I/O |

## Decision

They were not merged. This is from reading the fixtures and their tests; no merge was built.

- **The routing tests would be less strict.** They fix a layout, such as one exclusive slot on each of 160 workers, and assert on single attempts. In `World` the planner owns the layout, and replaces
  a slow or failed replica. A test of hedging could then pass because of the planner.
- **The planner's tests would need real requests.** A pool of thousands of workers would route every request and check the promises after each event, where a demand report now suffices.
- **Every seed would change.** The tests' limits were set on the present order of random numbers. All would have to be derived again, and a loosened one could not be told from a regression.
- **`simulator` depends on `core`,** so those tests would have to leave the module and the packages that they test.

Giving `World` switches for a fixed layout and for synthetic demand would keep the tests as they are, but it would be the same three fixtures in one class.
They already share `VirtualScheduler` and the production cores. What they repeat is mostly the methods of `InferenceCall`.

A new test belongs in `World` unless it needs one of the controls in the table.

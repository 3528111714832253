# How a scenario withholds CPU time

The pool had to be tested with half and a quarter of the CPU time that its load needs, on any machine and with both `burn`
and `wait`. A fixed number of CPUs means something else on each machine, and with `wait` the need is only the pool's own
overhead, which no file can state. So `withhold_cpu` measures what the victims' process groups used in the 3 s before, and
leaves them a share of that. A cgroup quota would be exact, but needs a writable hierarchy, which containers rarely have.

**Affinity.** The first version set every thread's mask, and repeated that every 250 ms. Results then used 125 to 158% of
the one CPU that was left. The first guess was that the workers had one core for each slot, and so bound their threads; but
it stayed with three slots on two cores. The cause was that a worker resets a request thread's mask after a preemption, to
the CPUs that it had at its start, even if it binds no slots. The masks are now checked as often as costs 5% of a CPU, at
most every millisecond, and the results used 98%. A run fails if they use over 110%, so an escape cannot pass as a good result.

**Competition.** What a plain busy loop takes depends on sessions, priorities and the kernel. So there is one loop on each
CPU, and every 20 ms they run for as long as makes up their total so far. The report gives what they really took. Asked to
leave a quarter of 2.89 CPUs, they left 0.72.

A shortage is not recorded as a fault of its nodes. The checker exempts P2 while more than a tenth of the workers have a
fault, and that is the promise which these scenarios are there to test.

The competitors first ran on all of the victims' CPUs. On a large machine, a quarter of the load's CPU time was then a seventh of each CPU, and a request
of 30 ms missed a deadline of 180 ms at any load. The victims are now confined to as many CPUs as they used.

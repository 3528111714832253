# The order in which the tests run

## Problem

CI took 29 of its 35 minutes on 32 cores, most of them idle. Maven starts a module only when its dependencies have passed their tests, so the suites ran along the chain of
dependencies: core 2:54, artifact 3:46, worker 5:04, controller 3:51, simulator 3:23 and the system tests 9:11, each with its Error Prone run. `run.py --short` followed.

## Options

| Option | Why not, or why |
|---|---|
| More forks in each module | The chain stays, and tests that have never run beside those of their own module would do so |
| `mvn install`, then one build for each module | It writes version 0.4.0 of every module into the user's repository, which other checkouts then resolve |
| One module that scans the others' tests | It changes each test's class path and working directory |
| One build for each module, with its dependencies in the reactor and everything skipped for them (**chosen**) | Maven 3.8 resolves a sibling's classes only if its `compile` phase is in the build, even if that does nothing |

`bin/test` compiles once, and then runs three modules for every eight cores, the slowest first. Error Prone builds into `target/lint` as one of those jobs, since no test needs its classes. The system tests run last.
`core` and `simulator` run at niceness 19: they use virtual time, and the simulator's parallel streams would otherwise take every CPU from the tests that have real timeouts.
`worker`, `controller` and `artifact` start only when the other modules and Error Prone have ended, which costs about 5 minutes: any busy process starves the model processes, whose niceness is 5 to 19.
No test starts before the Python libraries are installed and written to the disk.

For a while, `.ci/run` started `run.py --short` beside the modules' tests, which saved about 2.5 minutes. It runs alone at the end again, because its 17 nodes and those tests
compete for CPU time, and one rare failure costs more than the saving. Running it beside other tests would also have exposed a bug of its harness, which a long run found first ([zone-outages.md](zone-outages.md#what-went-wrong)).

## Eight cores

On eight cores, release 0.5.0's CI took 66 minutes, 41 of them for the system tests in one fork.

| Change | Result |
|---|---|
| Three jobs instead of two for the first modules | All modules end at minute 16 instead of 22, in a run beside other work |
| Three jobs for `worker`, `controller` and `artifact` too | Rejected. `worker` takes as long as the other two together, and a test of service times failed in that run |
| Three forks for the system tests outside the group `deadlines` | 18 minutes instead of 36, with about 10% of the CPU time stolen. The longest classes take 1.4 to 2.7 times as long as alone, because JVM starts fill the cores, so a fourth fork would gain little |
| The longest classes first | Surefire has no list of classes to start first, but its order `balanced` reads a statistics file, which `bin/test` writes |
| `modelpool train` before the system tests | Takes 70 s. Its gain was not measured by itself |
| Four runs of `mypy` at once, beside the build | Each needs a cache of its own |

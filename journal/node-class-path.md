# Tools off the class path of nodes

## Problem

Every node had the jars of the benchmark, the simulator and the launcher on its class path, because one `modelpool` command runs nodes and tools.
A production node needs none of that code.

## Options

| Option | Verdict |
|---|---|
| A second Maven module and main class for nodes | Not built. The option parsing, the help and the logging would need a third module, and the same jars would be left out |
| The launch script lists the jars of each role, as it does for workers | Not built. Every node would get a command line of several kilobytes |
| **The three jars are in `lib/tools`, which nodes do not get** | Chosen. The JVM resolves a class at its first use, so the commands of the tools can stay in the `cli` jar |

Nodes used the launcher for `--process-group`, which `ProcessGroup` now implements. A proxy with `--dir` reads a local cluster's `cluster.json`, so it still gets the tools.
`ArchitectureTest` keeps the node commands from using them again, and `ClassPathTest` reads each role's class path from a running JVM.

## Result

This was not meant to gain speed, and it costs none. With newly trained caches, a worker takes 5,634 classes from its cache instead of 5,639, and a client command 5,211 as before.
The table has the user and system CPU seconds of five starts with `--help`, in three alternating pairs on four busy CPUs.

| Command | Before | After |
|---|---|---|
| `worker` | 2.83, 3.01, 2.87 | 2.86, 2.71, 2.93 |
| `status` | 3.01, 3.41, 3.64 | 2.94, 3.54, 3.80 |
| `gateway` | 5.59, 5.50, 5.26 | 5.15, 5.24, 5.19 |

# Finding a source without a scan

## Problem

For each fetch, the tracker listed every worker that had or fetched the artifact. A surge therefore cost the square of its size, and had 52% of
the leader's Java samples with 10,000 synthetic workers.

## Options

A worker's cost as a source depends on its uploads of all artifacts. The first two options were rejected without being built.

| Option | Why not, or why |
|---|---|
| The best of a few random holders | A long chain has one free link, which a sample misses, and a second upload halves two chains |
| A sorted set for each artifact, updated at every change | Each upload would update as many sets as the worker has artifacts on disk |
| **A sorted set by a lower bound of the cost** | A rise updates nothing. A search corrects the entries that it meets, and a fall resets only those. The choice is still the exact minimum |

## Result

CPU time to plan the fetches of nine tenths of the workers, when the rest are seeds. The tracker ran alone in one JVM, three times each, alternately.

| Workers | Chain before, ms | After | Swarm before | After |
|---|---|---|---|---|
| 400 | 13 to 18 | 14 to 19 | 13 to 20 | 13 to 26 |
| 4,000 | 526 to 771 | 81 to 131 | 821 to 872 | 178 to 262 |
| 10,000 | 3,431 to 9,985 | 234 to 260 | 4,820 to 7,044 | 421 to 600 |

Two costs still grow. A chain's worker that asks again visits its descendants, to avoid a cycle, and a search steps over silent workers until they are removed.
`TrackerTest.planningAFetchInspectsFewOfThousandsOfHolders` bounds the workers that a new fetch inspects.

# Repacking: one search for every move of a pinned replica

The search described here is still in use. The classes around it were replaced by [one reconciler](placement-reconciler.md).

## Problem

Eight bugs had one cause. The planner's rules placed replicas in free capacity, and three separate approximations dealt with
the rest: `Defragmenter` moved smaller replicas, `freeOneSlot` took other models' shares, and `DrainCheck` added up totals.
They disagreed with one another, and none moved slots.

## Options

1. **Another rule for each bug.** Not built: the checks would still disagree with the planner.
2. **A solver for the final layout.** Not built: it gives no order of moves in which every reserve stays whole.
3. **A bounded backtracking search for chains of moves.** Chosen. A move adds before it releases.

`LayoutSearch` works on a `TrialLayout`. `DrainCheck` and `ChangeCheck` use its answer, and `Repacker` carries out its steps
as a `MigrationPlan`. The plan is not stored: a new leader finds a surplus at worst, and searches again. The ordinary rules
still place whatever fits in free capacity, because they know disks and demand. If their choice blocks another reserve, the
search takes it back in the same round, before any worker is told.

## Results

`RepackingPropertyTest` makes 12 changes or faults in a pool of 2 to 5 unequal workers, and compares each outcome with a
search of all reachable layouts. The first version failed in 8 of 2,500 seeds:

| Seeds | Cause | State |
|---|---|---|
| 1 | A replica on the drained worker counted as a replacement | Fixed |
| 3 | The check counted replicas beyond a lowered `max_replicas` | Fixed |
| 4 | [The chain is beyond the search](bugs/long-chain-of-moves-not-found.md) | Open |

With 4,000 nearly full workers of which a quarter is killed, the first version took up to 1.8 s for a round, because sorting
was not counted as visits. With that counted and 40,000 visits, repacking took at most 93 ms of such a round, and 360 ms in a
pool with free capacity and two zones. The whole round still took up to 1.0 to 1.7 s in virtual time, where the ordinary searches
have no time limit. These are single runs on shared CPUs.

## Limits

- Two non-critical replicas that would have to swap workers, with no room for a third, stay where they are.
- A search that runs out of visits refuses a drain, and accepts a change whose totals fit.

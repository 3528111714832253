# A reserve that fits only after a long chain of moves stays incomplete

**Found by:** `RepackingPropertyTest`, against an exhaustive search.

**How it showed:** In seeds 389, 698, 831 and 2,169 of 2,500, a layout of a nearly full pool of 3 or 4 workers could be
reached, and the planner did not find it.

**Cause:** `LayoutSearch` stopped at three moves in a chain, and moved no model twice within one.

**Fix:** In part. When no chain helps, the rest of the search's visits go to every sequence of up to four other moves before the chains. That finds three of the four.
Seed 1,788 then showed that `ChangeCheck` accepted a lower `max_replicas` by dropping replicas, which the planner never does; it now merges them with the planner's moves.

Seed 389 passes since [a restored reserve stays whole](move-breaks-restored-reserve.md), probably because it no longer reaches the layout that needed such moves and a preemption together.
All 2,500 seeds pass.

When no short chain helps, a further search now tries to move each replica once, like the search for an augmenting path in a matching. It finds chains of up to 24 moves.

**No fix is possible** for every layout: the problem contains bin packing, and a search must fit in a planning round. Adding a worker helps.

**Test:** those seeds of `RepackingPropertyTest`, and `RepackingTest.reserveIsPlacedAfterAChainOfSixMoves` and `reserveIsPlacedAfterAChainOfTwelveMoves`.

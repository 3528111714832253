# A reserve that fits only after a long chain of moves stays incomplete

**Found by:** `RepackingPropertyTest`, against an exhaustive search.

**How it showed:** In seeds 389, 698, 831 and 2,169 of 2,500, a layout of a nearly full pool of 3 or 4 workers could be
reached, and the planner did not find it.

**Cause:** `LayoutSearch` stops at three moves in a chain, and moves no model twice within one.

**Fix:** Open. The problem contains bin packing, so a search of bounded time misses some layouts. Adding a worker helps.

**Test:** `RepackingPropertyTest.findsALayoutThatNeedsALongChainOfMoves`, expected to fail.

# Large requests to a nested pipeline block each other

Found by a model-run fault test of pipelines. Open. Three concurrent requests of 60 MB to a pipeline that passes its input through a second one all waited until their deadline of 20 s, in an idle pool. One at a time, they took 2.5 s.

**Cause.** A request keeps the buffer of its inputs while it waits for its calls, which claim further buffers from the same `BufferBudget`. The innermost call then waits for space that only its ancestors can free.

**Not fixed.** No attempt was made, and there is no test.

# The example program forked for each request

Found by a model-run black-box test: its median rose from 2.4 to 9.2 ms.

**Cause.** It did not repeat the `id`, so no connection was reused.

**Fix.** It repeats the `id`. Copies of the example of 0.3.0 need the same change.

**Test.** None for the reuse.

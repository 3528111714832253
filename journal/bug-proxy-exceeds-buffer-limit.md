# The proxy can hold more than --buffer-limit (partly open)

**Found by** a model's reading of the source.

**Symptom.** It held up to 1 MiB more per call, without a bound, and one whole result per priority class.

**Cause.** A response sends its first window unasked. One result may exceed the limit, because the requests that fill it are released only after their replies.

**Fix.** The first windows may exceed the limit by 64 MiB; further results get `DEADLINE`. Still open: those 64 MiB, and the two results of up to 80 MiB. Refusing them would make every result above the limit undeliverable, and streaming them would prevent a failover.

**Cost.** Beyond about 100 large results that wait at once, the further ones get `DEADLINE`.

**Test.** `ProxyTest.dropsUnreadResultsInsteadOfHoldingThemAll`; `ProxyTest.holdsNoMoreThanItsBufferLimit` is expected to fail.

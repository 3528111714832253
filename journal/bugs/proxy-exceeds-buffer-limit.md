# The proxy held more than --buffer-limit

**Found by** a model's reading of the source.

**Symptom.** It held up to 1 MiB more per call, and one whole result per priority class. So did the Java client.

**Cause.** A response sends its first window unasked. One result was allowed to exceed the limit, because the requests that fill it were released only after their replies.

**Fix.** `BufferBudget` grants nothing beyond the limit.

- The first window is 64 KiB. A larger result then reserves its whole length, so partial results cannot block each other. Gateways announce it in `content-length`; an unknown length counts as the largest.
- A result that must wait releases its large request, and later large bodies leave room for it. Results up to 1 MiB do not: one caller's unread results then stopped other models (`BufferBudgetTest`).
- What one result has beyond half of the limit goes to a temporary file. Refusing it would break callers with a small limit, and streaming it would prevent a failover. The default limit never needs the file.

**Cost.** A result above 64 KiB takes up to one more round trip. A call that has released its request cannot fail over. While the buffers are full, results beyond one per MiB of the limit get `DEADLINE`, and a critical result above an eighth of the limit may wait for bulk calls.

**Test.** `ProxyTest.holdsNoMoreThanItsBufferLimit` and `dropsUnreadResultsInsteadOfHoldingThemAll`.

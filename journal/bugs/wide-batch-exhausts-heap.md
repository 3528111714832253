# A batch of requests with many inputs crashed its replica

Found by a model-run check of the request path: requests with 500 columns and `max_batch_size: 256` exhausted the replica's heap of 32 MiB, and so did long errors of rejected inputs.

**Cause.** Every member kept its decoded tensors and its error, and a split created the outputs of all members at once.

**Fix.** A member of a joined batch decodes its tensors at each use, rows are joined and split one member at a time, and errors are shortened when they are recorded. A limit on a batch's tensors would have made the batches of wide models small.

**Cost.** The headers of a joined request are decoded four times instead of once.

**Test.** `PythonRuntimeTest.batchMayHaveMoreTensorsThanFitTheHeap`.

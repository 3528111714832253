# Concurrent classifications crashed their replica

Found by a model-run check of the clients: 16 requests with 20,000 rows and `class_count=5` ended the model's process.

**Cause.** Each built up to 2 MiB of text, and copies of it, on the heap of 32 MiB.

**Fix.** The texts and the indexes of the best classes are in native memory.

**Test.** `ClassifierTest.manyClassesAreSortedOutsideTheHeap`.

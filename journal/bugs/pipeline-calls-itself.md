# A pipeline that called itself filled its replicas with waiting parents

**How it showed.** In virtual time, of 32 simultaneous requests to such a pipeline with an execution of 2 ms, some had no reply after 500 ms.

**Cause.** A waiting parent keeps an interpreter, and its call needed one of the same replicas. That is a deadlock once parents hold them all.

**Fix.** Each call knows the models and digests of the requests that wait above it. A call that may need a replica of one of them fails with
`BAD_REQUEST`, whatever the load, so a developer sees it with the first request. A call that names another version of the same model is allowed.
Keeping an interpreter free for each level was rejected: a replica whose memory fits one or two has none to keep.

Two models that call each other only in different requests have no cycle within one request, and can still wait for each other until their deadlines.

**Test.** `PipelineTest.cycleFailsAtOnceInsteadOfFillingTheReplica`; `modelsThatCallEachOtherInDifferentRequestsDoNotWaitForEachOther` is expected to fail.

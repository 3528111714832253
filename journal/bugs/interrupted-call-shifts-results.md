# After an interrupted call, callers got other tenants' results

Found by a model-run check of the request path: after a pipeline's `SIGALRM` had interrupted one `context.infer`, 99 of 100 later callers got an earlier caller's result.

**Cause.** The exception left the call's result unread and the receive buffer half updated. The adapter answered both as requests, and the replica matched replies to requests by order alone.

**Fix.** A call's frames are exchanged by a thread of their own, which no exception of the model's code reaches, and the request waits for that thread before it replies. Every frame between a replica and an interpreter has its request's number, and every frame from a model process to its worker, and each call's result, has its batch's number. A mismatch ends the process. Programs' responses and the links between nodes had ids already.

**Cost.** Each `infer` or `infer_all` starts a thread, and each frame has 8 more bytes.

**Test.** `PythonRuntimeTest.interruptedCallLeavesNoResultForLaterCallsOrRequests` and `surplusReplyReachesNoOtherRequest`; `ModelConnectionTest.replyToAnEarlierBatchClosesTheConnection`.

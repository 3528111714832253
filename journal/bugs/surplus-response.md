# After a program answered twice, every caller got the previous caller's result

Found by a model-run black-box test of clients: a program lacked a `return` after its 400, and 200 of 200 later results were shifted.

**Cause.** The supervisor reused connections, and matched responses to requests only by their order.

**Fix.** Each request has an `id`. A connection is reused only after a result that repeats it, and only if nothing has arrived since. A result with
another id on a reused connection is discarded, and the request is sent on a new one. Checking for unread bytes alone would leave a race.

**Cost.** A program that does not repeat the `id` gets a new connection for each request. That latency was not measured.

**Test.** `ProgramLifecycleTest.surplusResponseIsNotTheNextRequestsResult`.

# Closed HTTP/2 connections filled the heap of a gateway

**Found by** a model-run test at the documented limits.

**Symptom.** After 7,980 clients with stalled calls had left, every receipt still missed its deadline, and the gateway often exited.

**Cause.** Each stream that was refused before the end of its input had a timer, which kept the stream and its connection after a close. No limit applied to
such streams. A closed connection also stayed in the queue of the `ReadScheduler`, and [busy connections were closed](busy-connections-closed-as-idle.md), which
multiplied them.

**Fix.** A connection has one timer, which its close cancels, and it leaves the queue at its close. Above 49,152 streams, a stream that is refused at the limit
is reset and forgotten with its reply.

**Test.** `Http2ServerConnectionTest.closedConnectionLeavesNoTimerForItsRefusedStreams`.

**Cost.** Above 49,152 streams, HAProxy and curl may discard such a refusal, because its reset arrives with it.

# Later results of a stream took the buffers of its first

**Found by** a model-run review of the code.

**Symptom.** One slow request and eight fast ones with results of 16 MiB stalled until their deadline, at a gateway and through the proxy.

**Cause.** A finished reply keeps its buffer until all earlier ones are sent, and the first result waited for those buffers.

**Fix.** At a gateway, the claim of a stream's oldest request passes the queue and the limits of its model and connection once a later reply waits for it. One
such claim of a model exceeds the limits at a time, so many streams cannot take the pool. That alone cannot work in the proxy, whose unread results also fill
its connection's limit at the gateway, where they are separate calls. So the proxy moves waiting replies to temporary files while a result waits for memory. A
refusal that waits in a stream now keeps only its text.

**Test.** `laterResultsOfAStreamLeaveABufferForItsFirst` in `CallerLimitsTest` and `ProxyStreamTest`, and
`CallerLimitsTest.refusalsThatWaitInAStreamKeepNoCall`.

**Cost.** The proxy may write up to eight times `--buffer-limit` to `/tmp`. A stream whose waiting results exceed that still stalls until its first request's
deadline.

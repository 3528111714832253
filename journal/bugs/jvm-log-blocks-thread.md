# A blocked standard error could block a thread in the JVM's own log

**Found by** a model's reading of the source.

**Symptom.** With a full pipe and a log line at each safepoint, the JVM stopped.

**Cause.** Only Logback had a queue.

**Fix.** `-Xlog:async`, which drops lines when its buffer is full. The few warnings that the JVM prints outside its log still write directly; gateways and the proxy turn those off.

**Cost.** One more thread per process.

**Test.** `NodeEnvironmentTest`, whose nodes log safepoints to a full pipe.

# `artifacts verify` waited for a paused store without a limit

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** The store was paused while it sent an artifact, and the command never ended.

**Cause:** The JDK's HTTP client limits only the wait for the headers.

**Fix:** `TimedInputStream` limits each read of every reply's body to 30 s.

**Test:** `TimedInputStreamTest`.

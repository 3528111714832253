# The Java client's close() deadlocked with a callback that also closed it

**Found by** a model-run black-box test of the clients.

**Symptom.** With `setCallbackExecutor(Runnable::run)`, `close()` never returned.

**Cause.** It held the client's monitor while it waited for the event loop, on which the callback waited for that monitor.

**Fix.** An atomic flag starts the shutdown, and the wait holds no lock.

**Test.** `ModelPoolClientTest.callbackMayCloseTheClientWhileAnotherThreadDoes`.

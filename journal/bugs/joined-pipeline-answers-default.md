# A joined pipeline answered from its error branch

Found by a model-run check of the request path: a cascade with `batching` and a bare `except:` answered 26 of 40 hard rows with its default.

**Cause.** The call of a joined run was refused by an exception inside the model's code, and the run's result was accepted if the model handled that.

**Fix.** The replica ends the interpreter at such a call, and runs the requests alone. The refusal is gone, because a model could also have remembered it, as a circuit breaker does.

**Cost.** It takes one new interpreter. After the first call that runs alone, the replica gets no more batches.

**Test.** `PythonRuntimeTest.joinedRunThatCallsAModelHasNoResult`.

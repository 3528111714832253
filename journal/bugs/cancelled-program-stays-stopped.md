# A program's cancelled request was stopped, and then blamed for not ending

Found by model-run black-box tests of workers and models, in four forms: retries of the input failed on an idle replica; one slow input made the next 11 requests miss; one cancellation got the replica killed minutes later; and so did nine that never overlapped.

**Cause.** A program with only cancelled requests was stopped, even on an idle worker, while their timeouts ran.

**Fix.** The slot scheduler tells a replica which slots are idle, and cancelled requests run on those. Only time on a slot counts towards their timeouts. A ninth gets at least twice the model's longest result, and threads that take turns each get the whole timeout.

**Test.** `ProgramLifecycleTest.cancelledRequestEndsOnAnIdleSlot`, `ProgressClockTest.threadsOfAProgramThatTakeTurnsEachGetTheWholeTimeout`.

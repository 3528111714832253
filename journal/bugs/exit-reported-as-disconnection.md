# An exit could be reported as a closed connection

**Symptom.** Found by reading the worker for assumptions about time. A program that exceeded its memory, or whose files had changed, could be reported as
`CRASHED` with "the model process closed its connection". The operator then lost the cause, and about twenty tests that assert it could fail on a busy machine.

**Cause.** After a connection closed, the worker waited 50 ms for the exit status. That status passes through the exit of every thread of a process with a low priority,
the JDK's reaper thread and the launcher thread, and any of them can wait longer for a CPU.

**Fix.** After those 50 ms, `ChildProcess.reportDisconnection` reads the status itself: from the JDK if the process has been reaped, and else from `/proc/PID/stat`.
Only a process that is not exiting is reported as disconnected. A longer wait was rejected, because it delays the replies to the process's requests.

**Test.** `ChildProcessTest`.

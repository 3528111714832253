# A program's failed load did not name its cause

Found by a model-run trial of real formats.

| Program | What the user saw | Now |
|---|---|---|
| A missing module or interpreter | An exit status | Also the last 500 characters of its output |
| A script with CRLF | Status 127 | The script's name, and its line endings |
| Listens on TCP | The timeout of the load | Also that nothing listens on `$MODELPOOL_SOCKET`, or the status of its `ready` call |
| Under root, writes a cache beside its source | That a file was changed | Also the file's name. The load still fails |
| Declares no inputs | 400 for every request | It gets any inputs |

**Cause.** The model process could tell its worker only an exit status, and the program's output went straight to the worker's log.

**Fix.** `ProgramOutput` keeps the end of that output, and a `DETAIL` frame gives the worker text for the failure. Output is quoted only until the load ends, because later it may hold payloads.

**Test.** `failedLoadNamesItsCause`, `loadTimeoutSaysThatNothingListensOnTheSocket` and `failureNamesTheFileThatTheProgramHasAddedButNoLongerQuotesItsOutput` in `ProgramLifecycleTest`; `ProgramParametersTest`.

# Programs had no memory allowance for their inputs

Found by a model-run black-box test of workers: inputs of 32 MiB got 4 replicas killed.

**Cause.** Only the supervisor's limit was raised.

**Fix.** `Program.addInputs` raises the limit of the program's processes.

**Test.** `ProgramResourcesTest.allowanceForInputsEndsWithThem`.

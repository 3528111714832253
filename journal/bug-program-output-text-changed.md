# A lone surrogate in a program's output became `?`

Found by a review, and shown by a model-run black-box test with a Latin-1 file name.

**Cause.** `String.getBytes` and the default decoder replace what is not Unicode.

**Fix.** Both directions report it, so the request gets `MODEL_FAILED`.

**Test.** `ProgramLifecycleTest.outputTextThatIsNotUnicodeIsNoResult`.

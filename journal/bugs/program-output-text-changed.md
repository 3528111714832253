# A lone surrogate in a program's output became `?`

Found by a review, and shown by a model-run black-box test with a Latin-1 file name. Floats beyond the range of FP16 or FP32 likewise became infinite.

**Cause.** `String.getBytes` and the default decoder replace what is not Unicode.

**Fix.** Both directions report it, and floats are checked, so the request gets `MODEL_FAILED`.

**Test.** `ProgramLifecycleTest.outputTextThatIsNotUnicodeIsNoResult`, `outputBeyondTheRangeOfItsDatatypeIsNoResult`.

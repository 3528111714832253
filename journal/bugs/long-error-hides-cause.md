# A long `ValueError` became an error about parameters

Found by a model-run check of the request path: an error that quoted an input of 2 MB gave `MODEL_FAILED` instead of `BAD_REQUEST`.

**Cause.** The adapter sent the whole message, which exceeded the limit for a frame's text.

**Fix.** The adapter shortens every message.

**Test.** `PythonRuntimeTest.longErrorKeepsItsCause`.

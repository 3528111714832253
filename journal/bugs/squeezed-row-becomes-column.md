# An output of one row became a column

Found by a model-run review of the adapter before its release: an output of the shape `[k]` that was declared as `[-1, -1]` always became `[k, 1]`.

**Cause.** The first of several possible shapes was taken.

**Fix.** The shape with the request's number of rows is taken. If there is none, the request fails.

**Test.** `DeclaredOutputsTest`.

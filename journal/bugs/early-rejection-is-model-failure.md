# A program's early rejection gave `MODEL_FAILED`

Found by a model-run check of the clients: a program answered 400 from the headers of a large request and closed the connection, and its message was lost.

**Cause.** The failed write ended the request, although the response had arrived.

**Fix.** The response is read after a failed write.

**Test.** `ProgramParametersTest.rejectionBeforeTheEndOfTheBodyReachesTheCaller`.

# Joined requests got a parameter that was computed from other rows

Found by a model-run check of the request path: with `batching`, 91 and 156 of 320 responses had a flag that another request's amount had set.

**Cause.** A joined run's parameters were copied to every member if they equalled those of one earlier request, which does not show that they are constant.

**Fix.** A result with parameters is never split. Its requests run alone, and so do later ones of that layout.

**Cost.** A model whose responses have constant parameters is no longer batched.

**Test.** `BatchingTest.batchedProgramResultsEqualUnbatchedOnes`, whose program now has a parameter that often repeats.

# Classification rounded large integers

Found by a model-run check of Triton's clients: the `INT64` scores 2^53 and 2^53 + 1 gave class 0.

**Cause.** Every score was compared and printed as a double.

**Fix.** Integers are compared and printed as such.

**Test.** `ClassifierTest.integerScoresAreNotRounded`.

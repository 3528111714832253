# A program's `FP16` outputs were rounded twice

Found by a model-run check of the clients: 4 of 100,000 numbers in a JSON response were off by one unit in the last place.

**Cause.** They were rounded to `float` first, which can give the midpoint of two `FP16` values.

**Fix.** The first rounding is to an odd last bit, which is never such a midpoint.

**Test.** `DeclaredOutputsTest.onlyFloatingPointValuesAreRounded`, which uses the same rounding.

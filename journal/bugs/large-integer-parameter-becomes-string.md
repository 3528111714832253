# A few large integers in response parameters became strings

**Found by:** a code review.

**How it showed:** A program's parameter 184467440737095516160 reached the caller as a string.

**Cause:** Gson accumulates digits in a `long`. If that overflows to 0, it takes the next digit for one after a leading zero, and reads the token as an unquoted string. A number beyond its buffer of 1,024 characters has the same fate.

**Fix:** `JsonParameters` compares the characters that a string token has consumed with its length, which shows whether it had quotes.

**Test:** `ProgramParametersTest.integersBeyond64BitsStayNumbers`.

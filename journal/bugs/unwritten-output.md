# Commands exited with 0 although their output was not written

**Found by:** a model-run black-box test of the operator's tools.

**How it showed:** On a full disk, `get > FILE` left a partial file, and `keys create > FILE` an empty one beside a valid
key.

**Cause:** `System.out` swallows I/O errors.

**Fix:** `Main` checks the stream before it exits. A command that cannot deliver a secret revokes it, so it can be repeated.

**Cost:** A command whose pipe is closed early, as by `head`, exits with 1.

**Test:** `StoreSafetyTest.commandFailsAndKeepsNoSecretIfItsOutputCannotBeWritten`.

# Some unusable arguments gave a stack trace, or a wait of 180 s

**Found by** a model-run black-box test of the operator's tools: a comma in a controller's `--data-dir`, a URL or an underscore in `--controllers`, and brackets in `--hosts`.

**Cause.** They reached libraries unchecked. Ratis splits its directory at commas.

**Fix.** Each gets an error that names the value, and exit status 2.

**Test.** `UnusableArgumentsTest`.

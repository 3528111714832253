# Without a UTF-8 locale, `infer --text` sent another text

**Found by:** a model-run black-box test of the clients.

**How it showed:** Under cron or `LC_ALL=C`, the model got U+FFFD for each byte outside ASCII, and the command printed that
result and exited with 0.

**Cause:** The JVM decodes its arguments by the locale.

**Fix:** The launch script selects `C.UTF-8` where the locale is ASCII, and every command refuses an argument that did not
decode.

**Cost:** Text with a real U+FFFD must be sent with `--data-file`.

**Test:** `ArgumentEncodingTest`.

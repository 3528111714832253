# An unquoted label `007` became `7`

**Found by:** a model-run reading of the pool file's parser.

**How it showed:** A version label or a worker selector such as `007` or `0x1F` would have been stored under the text of its value.

**Cause:** The YAML library had converted it to an integer.

**Fix:** `LiteralConstructor` keeps the text of such an integer, and mappings of labels use that.

**Cost:** A file that relied on `007` meaning `7` must now say `7`.

**Test:** `PoolFileTest.unquotedNumberKeepsItsTextAsALabelAndItsValueAsAQuantity`.

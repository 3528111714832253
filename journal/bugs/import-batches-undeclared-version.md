# `import` batched a version that should not have batching

**Found by:** a model-run retest of the version fixes on real processes. A code review found the third case.

**How it showed:** After a halt, a version whose configuration had no `dynamic_batching` gave wrong numbers in 112 of 160 results. The first import after an upgrade from 0.5.0 reverted
an operator's removal of `batching` (138 of 160), and so did the import of a new version with an unchanged configuration.

**Cause:** A new version inherited the stable version's size unless the configured size had changed or was positive. A missing record counted as a change.

**Fix:** Only a new model or a recorded change of the configuration raises the size. In every other activation, and in the first recorded import, the configured size is an upper limit.

**Cost:** After an undo of the version that introduced `dynamic_batching`, later versions are not batched until an operator sets `batching`. The same holds if the first recorded import
of an existing model introduces it. The command says so. An operator's `batching` beyond the configuration ends with the next imported version.

**Test:** `VersionChangeTest`.

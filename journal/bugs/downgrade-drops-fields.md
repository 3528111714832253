# A change after a downgrade dropped the settings of the later release

**Status: fixed for downgrades to any release after 0.5.0.** Found by a model-run check of upgrades.

**Symptom.** After a downgrade from 0.5.0 to 0.4.0, one change lost the tenants, labels and batching without a message.

**Cause.** The leader built each changed model anew from the pool file, and members skipped the fields of log entries that they did not know.

**Fix.** A change keeps the unknown fields of the models and tenants that it rewrites, and the usage totals keep theirs. A controller stops at a log entry with an
unknown instruction. [The design](../unknown-fields.md) has the options.

**Tests.** `UnknownFieldsTest`.

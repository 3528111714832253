# An `apply` that followed a step of a rollout could not be repeated after its 503

**How it showed:** The regression case for [repeating a change](repeat-after-503.md) failed. Its pool file had revision 4, and a rollout
committed a step as revision 5. `apply` was committed as revision 6 and got 503, because two of three gateways were paused. Its repetition got 412.

**Cause:** After a 412, `apply` asked whether the later revisions had only recorded progress, and then sent the file again with the
newest revision in `If-Match`. The leader recognizes a repetition by a hash that includes that header. The second run of the command
could not know revision 5, and sent only 4.

**Fix:** The leader makes that check itself, for `PUT /v1/pool?ignore_progress`. `apply` sends this after a 412, still with the file's
revision, so every run of the command sends the same requests. That also replaces the command's loop, which raced with further steps.
The first request has no such parameter, because a leader of 0.4.0 would refuse it. Without the parameter, `If-Match` stays
[exact](../committed-rollouts.md).

**Test:** `ModelRoutesTest.unconfirmedChangeThatIgnoresProgressCanBeRepeatedOnce`.

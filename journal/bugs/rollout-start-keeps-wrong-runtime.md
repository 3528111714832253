# `rollout start` kept the runtime of another version

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** An ONNX file that replaced a synthetic model never loaded.

**Cause:** The command sent the entry's runtime with every digest.

**Fix:** A proven version gets its own definition back. For a digest that the same change approves, the leader detects the runtime unless the present one can load it. A digest that was approved earlier and has never served still gets the entry's runtime.

**Test:** `AdminCommandsTest`.

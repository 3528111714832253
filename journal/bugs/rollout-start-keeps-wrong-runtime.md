# `rollout start` kept the runtime of another version

**Found by:** a model-run test of the operator's commands on real processes.

**How it showed:** An ONNX file that replaced a synthetic model never loaded.

**Cause:** The command sent the entry's runtime with every digest.

**Fix:** A proven version gets its own definition back. For any other digest that is not held, the leader detects the runtime unless the digest's earlier one, or else the present one, can load it.

**Cost:** Starting an approved digest that is not proven needs the store, unless the same change revokes the active one or names the runtime.

**Test:** `AdminCommandsTest`.

# A rollout missed a TorchScript model's changed output shape

**Found by:** a model-run test of 0.5.0 with real libraries.

**How it showed:** `deploy` exited with 0 although the output grew from 3 to 5 columns.

**Cause:** The file has no shapes, so the signature had no outputs, and such a signature is not compared.

**Fix:** The load derives an input's shape from the first layer, and runs two inputs in a fork. Comparing the canary's results instead would miss a model without traffic.
Running on PyTorch's `meta` device was tried: it imported 822 modules in 2 s, and failed for a traced convolution.

**Cost:** The metadata of such a model names its input `input`, so that renaming the argument halts no rollout.

**A bug of that fix:** A model-run test of an upgrade found that the fork's memory counts towards the replica's limit. A module that begins with `Conv2d(2048, 256, 1)`, and one that applies attention to 28 by 28 pixels,
served in 0.5.0 and then failed every load. `RLIMIT_DATA` now limits the fork's growth to 64 MiB or half of the unused memory, so such a module loads and lists no outputs.

**Still open:** Modules with several required arguments or another first layer, and frozen ones, list no outputs.

**Test:** `check_torchscript_signatures` in `compare_adapter.py`.

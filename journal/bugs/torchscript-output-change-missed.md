# A rollout missed a TorchScript model's changed output shape

**Found by:** a model-run test of 0.5.0 with real libraries.

**How it showed:** `deploy` exited with 0 although the output grew from 3 to 5 columns.

**Cause:** The file has no shapes, so the signature had no outputs, and such a signature is not compared.

**Fix:** The load derives an input's shape from the first layer, and runs two inputs in a fork. Comparing the canary's results instead would miss a model without traffic.
Running on PyTorch's `meta` device was tried: it imported 822 modules in 2 s, and failed for a traced convolution.

**Cost:** The metadata of such a model names its input `input`, so that renaming the argument halts no rollout.

**Still open:** Modules with several required arguments or another first layer, and frozen ones, list no outputs.

**Test:** `check_torchscript_signatures` in `compare_adapter.py`.

# Models that release 0.5.0 had imported kept its wrong answers

**Found by:** a review of the fixes for [FIL](triton-fil-semantics.md), [`reshape`](triton-reshape-and-batch-limit.md) and [hidden files](packing-dropped-hidden-files.md).

**How it showed:** After the upgrade, a FIL classifier still returned probabilities, and a Python model without its `.env` still used its default, both with status 200.

**Cause:** The artifacts lack the configuration or the files. For `fil`, `pytorch` and `onnxruntime`, that release's `import` wrote the same artifact, entry and history as `deploy`.

**Fix:** The right answer is unknown, so `old_imports.py` refuses, and names the remedy.

| Option | Verdict |
|---|---|
| Refuse every bare XGBoost, LightGBM or TorchScript file | Rejected. It stops all deployed models of those formats |
| Recognize Triton's input names, and refuse only where the configuration could change the answer | Chosen |
| Search a Python model's source for hidden names | Rejected. `".env"` cannot be told from the suffix `".json"`, and `load_dotenv()` has no name |
| Notice its lookups of hidden files, unless `triton_config.json` says that they were packed | Chosen |

**Cost:** A classifier that FIL served with probabilities is refused too, and so is a Python model that looks for a hidden file which it never had. Each Python model gets a new digest in its next import.
A TorchScript request with Triton's names runs three more times for each new set of shapes with a `[rows, 1]` input.

**A bug of that fix:** A model-run test of an upgrade found that a Python model which opens its text input plus `.txt` failed every request. The warm-up request has an empty text, so the model looked for `.txt`, and one such lookup
fails all later requests, because the model may keep a default. A lookup is now ignored if the request has an empty text and the name is the suffix of another file in that directory. A name that starts with a text of the request fails only that request.

**Still open:** Nothing shows an ignored `reshape` of an ONNX model whose file declares no shape, or of a TorchScript model with other names or shapes. The same holds for TorchScript inputs such as `x_1` and `x_0` that
`config.pbtxt` lists in that order, and for hidden files that a model finds by listing a directory or in native code.

**Tests:** `TritonBackendsTest`, and the tests of an earlier import in `TritonRuntimeTest`.

# Running ONNX models

`runtime: onnx` uses ONNX Runtime's Java API in the same model process as the synthetic runtime, so it shares the frames, the slot threads and the input checks. Four things were not as expected.

**Strings were silently wrong.** The first test sent text through a `Transpose`, and an emoji came back intact. Comparing it with a constant inside the model (`Equal`) gave false in the pool and true in Python: the Java API passes JNI's modified UTF-8 in both directions, which a round trip hides. Refusing such inputs would have left wrong outputs, so `OnnxStrings` fills and reads string tensors through the C API. That needs one package-private accessor, which `OnnxRuntimeTest` guards against upgrades.

**The Linux library contains a telemetry uploader.** `strings` on version 1.32.0 shows a collector's URL and `ORT_DISABLE_TELEMETRY`. Model processes get that variable, and also turn telemetry off through the API.

**It extracts its 35 MB library to a new temporary directory in every process,** and deletes it in a shutdown hook, which a killed replica never runs. A worker's model processes now share one copy in its data directory.

**The Java API has no unsigned types above 8 bits.** Outputs are read as raw bytes and work. At first a model with such an input failed to load. Rewriting the graph with a `Cast` would run something other than the approved bytes, and the C API would need the same non-public constructor to hand its tensor to `OrtSession.run`. The JNI function under `createTensor` already takes any ONNX element type, so `OnnxInternals` calls it directly for these three.

## Enforcing `memory`

| Option | Why not, or why |
|---|---|
| A cgroup per replica | Exact, but needs a delegated cgroup tree, which a container or a laptop rarely has |
| `RLIMIT_AS` | A JVM reserves gigabytes of address space that it never touches |
| Sampling the resident size (**chosen**) | Needs no privilege, and the same read shows a stopped process. It misses a peak shorter than 500 ms. |

Only the last was built. The size of the process before the load is subtracted, because at size scale 1/256 a model has 1 MiB and its JVM about 45 MiB.

## From the Java API to the C API

1,467 of the 1,508 backend test cases that ONNX Runtime passes also passed in the pool. Inputs with a default and optional
inputs failed, and tensor names above U+FFFF were damaged as strings had been. By then the Java API was reached through
eight non-public members, and a hand-written protobuf reader told a scalar from an input of unknown rank.

| Option | Verdict |
|---|---|
| More reflection | Not built. `OrtSession.run` rejects an input that is not in its own list, and names pass through JNI |
| Rewrite the graph at load | Rejected again: it would run something other than the approved bytes |
| **The C API for everything** | Chosen. One method handle calls 48 functions; the reflection, the protobuf reader and the JNI library are gone |

- I expected ONNX Runtime to skip the nodes of outputs that a request does not name. It runs the whole graph. The names now
  travel to the model process all the same, so such an output is neither copied nor counted against the reply's limit.
- `ZipMap` outputs become a matrix again, with columns in the order of the labels, which is scikit-learn's `classes_`.
- `StringNormalizer` fails without the locale `en_US.UTF-8`. An alias of `C.UTF-8` through `LOCPATH` provides it, but
  `LOCPATH` hides the locale archive, so it is set only after a load has failed for that reason.
- The first model without inputs came back empty in tritonclient: a gRPC reply was raw only if an input was.

## Conformance

`benchmarks/onnx/conformance.py` sends the backend test cases of onnx 1.21 through tritonclient. It leaves out what ONNX
Runtime does not implement and what the protocol cannot carry. **1,488 of the other 1,520 pass.** The pool runs ONNX Runtime
1.32, and the reference was 1.24 in Python.

| Cases that fail | Cause |
|---|---|
| 7 `Attention` cases, only in the pool | The specification moved `softcap` before the mask and swapped two values of `qk_matmul_output_mode` (onnx pull requests 7867 and 7913). With the regenerated data of onnx 1.22, all 7 pass in the pool |
| 21 that the reference fails too, such as `DFT`, `QLinearMatMul` and training `Dropout` | The pool returns the reference's outputs |
| 2 more `Attention` cases that the reference fails too | The pool's `qk_matmul_output` differs from the reference's; presumably the same correction |
| 2 whose inputs both reject | Limits of ONNX Runtime |

My first filter kept only the cases that the Python API passes, and reported 1,466 of 1,473. It hid 22 that pass in the
pool, among them those that most needed the check: Python cannot pass BF16 tensors, and had no locale for
`StringNormalizer`, and the filter skipped optional inputs. The script now sends those too. The earlier count of 1,508 came
from another script, so the totals are not comparable.

Default exports gave the labels and probabilities of `predict` and `predict_proba`, over gRPC and REST: scikit-learn's
`LogisticRegression`, `RandomForestClassifier` with text labels and a `TfidfVectorizer` pipeline, and LightGBM with two and
three classes. MiniLM with external weights in a ZIP archive matched too, but at first only under the name `model.onnx`.
An archive's only `.onnx` file may now have any name, and a model that was pushed without its weights gets that advice
beside ONNX Runtime's message about a path in `/proc`.

# What `import` does with a setting

**Problem.** 0.5.0 refused four settings of `config.pbtxt`, and printed a note for every other that it did not know. A test with real repositories got wrong
answers with status 200 from five of those: `dynamic_batching` of a Python model, `reshape`, `max_batch_size`, and FIL's `output_class` and `threshold`.

| Option | Result |
|---|---|
| Add those five to the refusals | The next unknown setting gives wrong answers again, and most FIL models could not be imported. |
| Refuse everything that is not implemented | Nearly every repository has `instance_group` or `optimization`, which cannot change an answer. |
| List every key as implemented, harmless or refused, and refuse the rest (chosen) | `TritonSchema` has the keys of `model_config.proto`, and `TritonBackend` each backend's parameters. |

The lists and the behaviour come from Triton's documents and source. Triton itself was not run, and nothing was timed.

**Where a setting is applied.** The adapter applies it when the model loads, from the `triton_config.json` that 0.5.0 already packed for Python models and ensembles.
So stored models are corrected by the upgrade alone, and most keep their digest at the next import. 0.5.0 packed no configuration for FIL, PyTorch and ONNX, so those need a new import.

**Wrong guesses.** FIL's output does not have the declared shape: the backend drops each dimension of 1. Triton appends a Python model's directories to
`sys.path`, so installed libraries win over its modules. An ensemble adapts batch dimensions from its steps' configurations, which the pool does not have at run time, so `import` copies them.

**Which file is the model.** For a booster beside a pickle, letting the name `model.*` win would have kept more stored archives loading. But `model.json` beside
`pipeline.joblib` would then serve the bare booster, so that tie is refused, as the manual of 0.5.0 already said.

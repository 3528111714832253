# Cancelled ONNX requests keep their memory on a busy worker

Found by a model-run black-box test: a bulk model keeps both slots busy, and 4 callers of a standard model (96 MiB; 39 MB and 0.3 s per request) disconnect after 60 ms. Then 15 of 15 valid requests got `MODEL_FAILED`.

**Cause.** They finish only on idle slots, and keep their tensors until then (by reading); their timeout runs only while they do. The replica recovers after the bulk load.

**Open.** No fix was tried. One would give detached requests a slot after an allocation has failed.

**Test.** None.

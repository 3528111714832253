# Outputs contradicted the model's metadata

Found by a model-run review: a class that declared `FP32` and returned `float64` gave an `FP64` tensor, and a program could return any shape.

**Cause.** Only inputs were checked. This was first judged harmless, because each tensor describes itself. But rollouts and generated clients rely on the declaration.

**Fix.** `DeclaredOutputs` converts the datatype if the values fit, adds or removes dimensions of size 1, and otherwise fails the request. Refusing every difference would have broken the many classes that return `float64` or a scalar. Triton's Python models are not converted, and the metadata of a saved library model describes only the results for its listed input.

**Cost.** A model that contradicts its declaration returns another datatype or shape than before, or fails.

**Test.** `DeclaredOutputsTest`; `PythonRuntimeTest.outputsMatchTheirDeclaration`.

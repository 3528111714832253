"""Runs an ensemble of Triton as calls to the models of its steps."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any, NamedTuple

import triton_python_backend_utils as utilities
from modelpool.context import Context
from modelpool.tensors import Array, Tensors
from modelpool.triton_config import Configuration, get_batch_size, get_model_shape


class EnsembleTensor(NamedTuple):
    """`batch_size` is 0 if the tensor's producer has no batch dimension, and None if that is unknown."""

    array: Array
    batch_size: int | None

    def adapt_shape(self, dims: Sequence[int], batched: bool) -> Array:
        """Adds or strips a batch dimension of 1 between a model that has one and a model that has none, as Triton does."""
        if self.batch_size is None or batched == (self.batch_size > 0):
            return self.array
        shape = self.array.shape
        matches = len(dims) == len(shape) and all(size in (-1, actual) for size, actual in zip(dims, shape))
        if batched:
            return self.array.reshape(1, *shape) if matches else self.array
        return self.array.reshape(shape[1:]) if not matches and self.batch_size == 1 else self.array


class Ensemble:
    def __init__(self, configuration: Configuration) -> None:
        self.max_batch_size: int = configuration["max_batch_size"]
        self.shapes_by_output = {entry["name"]: get_model_shape(entry) for entry in configuration["output"]}

        # `import` lists them only if they differ from the ensemble in having a batch dimension.
        self.step_models: dict[str, Configuration] = configuration.get("step_models", {})

        available_names = {entry["name"] for entry in configuration["input"]}
        remaining = [
            {"input_map": {}, "output_map": {}, **step} for step in configuration["ensemble_scheduling"]["step"]
        ]

        # The steps of one stage depend only on earlier stages, and run at once.
        self.stages: list[list[dict[str, Any]]] = []
        while remaining:
            stage = [step for step in remaining if available_names.issuperset(step["input_map"].values())]
            if not stage:
                missing_names = sorted(set(remaining[0]["input_map"].values()) - available_names)
                raise ValueError(f"nothing produces {missing_names} for the step of '{remaining[0]['model_name']}'")
            available_names.update(name for step in stage for name in step["output_map"].values())
            remaining = [step for step in remaining if step not in stage]
            self.stages.append(stage)
        if not available_names.issuperset(self.shapes_by_output):
            raise ValueError(f"no step produces the outputs {sorted(set(self.shapes_by_output) - available_names)}")

    def select_stages(self, output_names: Sequence[str]) -> list[list[dict[str, Any]]]:
        """Returns the stages with only the steps on which `output_names` depend."""
        needed_names, stages = set(output_names), []
        for stage in reversed(self.stages):
            stages.append([step for step in stage if not needed_names.isdisjoint(step["output_map"].values())])
            needed_names.update(name for step in stages[-1] for name in step["input_map"].values())
        return stages[::-1]

    def predict(self, inputs: Tensors, context: Context) -> dict[str, Array]:
        batch_size = get_batch_size(self.max_batch_size, inputs)
        tensors = {name: EnsembleTensor(array, batch_size) for name, array in inputs.items()}
        output_names = context.output_names or list(self.shapes_by_output)
        is_complete = set(output_names) == set(self.shapes_by_output)
        for stage in self.stages if is_complete else self.select_stages(output_names):
            calls = [
                (
                    step["model_name"],
                    self.create_inputs(step, tensors),
                    utilities.format_version(step.get("model_version", -1)),
                    context.parameters,
                )
                for step in stage
            ]
            for step, call, outputs in zip(stage, calls, context.infer_all(calls)):
                model = self.step_models.get(step["model_name"])
                step_batch_size = None if model is None else get_batch_size(model["max_batch_size"], call[1])
                for name, target in step["output_map"].items():
                    if name not in outputs:
                        raise RuntimeError(f"model '{step['model_name']}' has returned no output '{name}'")
                    tensors[target] = EnsembleTensor(outputs[name], step_batch_size)
        return {name: tensors[name].adapt_shape(self.shapes_by_output[name], batch_size > 0) for name in output_names}

    def create_inputs(self, step: dict[str, Any], tensors: dict[str, EnsembleTensor]) -> dict[str, Array]:
        """An optional input that the request lacks is left out."""
        sources = {name: tensors[source] for name, source in step["input_map"].items() if source in tensors}
        inputs = {name: tensor.array for name, tensor in sources.items()}
        model = self.step_models.get(step["model_name"], {})
        for entry in model.get("input", []):
            if entry["name"] in sources:
                inputs[entry["name"]] = sources[entry["name"]].adapt_shape(
                    entry.get("dims", []), model["max_batch_size"] > 0
                )
        return inputs

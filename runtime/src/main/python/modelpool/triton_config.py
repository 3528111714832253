"""The configuration of an imported Triton model, and what Triton's core does with it around every backend."""

from __future__ import annotations

import json
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from modelpool.formats import Metadata
from modelpool.tensors import Array, Tensors, describe_tensor

Configuration = dict[str, Any]
TENSOR_DEFAULTS = {"data_type": "TYPE_INVALID", "is_shape_tensor": False, "is_non_linear_format_io": False}
INPUT_DEFAULTS = {**TENSOR_DEFAULTS, "format": "FORMAT_NONE", "allow_ragged_batch": False, "optional": False}
OUTPUT_DEFAULTS = {**TENSOR_DEFAULTS, "label_filename": ""}


def read_configuration(file: Path) -> Configuration:
    return fill_defaults({"name": file.parent.name, **json.loads(file.read_text())})


def fill_defaults(configuration: Configuration) -> Configuration:
    """Returns `configuration` with the keys that Triton adds before a model sees it."""
    filled: Configuration = {
        "platform": "",
        "backend": "",
        "runtime": "",
        "version_policy": {"latest": {"num_versions": 1}},
        "max_batch_size": 0,
        "batch_input": [],
        "batch_output": [],
        "cc_model_filenames": {},
        "metric_tags": {},
        "model_warmup": [],
        **configuration,
    }
    filled["default_model_filename"] = filled.get("default_model_filename") or "model.py"
    filled["parameters"] = {key: {"string_value": "", **value} for key, value in filled.get("parameters", {}).items()}
    for key, defaults in (("input", INPUT_DEFAULTS), ("output", OUTPUT_DEFAULTS)):
        filled[key] = [{**defaults, "dims": [], **entry} for entry in filled.get(key, [])]
    filled["instance_group"] = [
        {"name": f"{filled['name']}_{index}", "count": 1, **group, "kind": "KIND_CPU", "gpus": []}
        for index, group in enumerate(filled.get("instance_group") or [{}])
    ]
    return filled


def convert_type_name(type_name: str) -> str:
    """Returns the inference protocol's name of a `data_type`."""
    return "BYTES" if type_name == "TYPE_STRING" else type_name.removeprefix("TYPE_")


def describe_tensors(configuration: Configuration, key: str) -> Metadata:
    batch_dimensions = [-1] if configuration["max_batch_size"] > 0 else []
    for entry in configuration[key]:
        if entry["data_type"] == "TYPE_INVALID":
            raise ValueError(f"{key} '{entry['name']}' of config.pbtxt has no data_type")
    return [
        {
            **describe_tensor(
                entry["name"], convert_type_name(entry["data_type"]), [*batch_dimensions, *entry["dims"]]
            ),
            "optional": bool(entry.get("optional")),
        }
        for entry in configuration[key]
    ]


def get_model_shape(entry: Mapping[str, Any]) -> list[int]:
    """Returns the shape of an input or output as the backend has it, without the batch dimension."""
    return list(entry["reshape"].get("shape", []) if "reshape" in entry else entry["dims"])


def get_batch_size(max_batch_size: int, inputs: Mapping[str, Array]) -> int:
    """Returns 0 for a model without a batch dimension."""
    return next((len(array) for array in inputs.values() if array.ndim), 0) if max_batch_size > 0 else 0


class TensorConverter:
    """Converts between the tensors of the clients and those of the backend."""

    def __init__(self, configuration: Configuration) -> None:
        self.max_batch_size: int = configuration["max_batch_size"]
        self.reshaped_inputs = [entry for entry in configuration["input"] if "reshape" in entry]
        self.reshaped_outputs = [entry for entry in configuration["output"] if "reshape" in entry]
        self.output_names = {entry["name"] for entry in configuration["output"]}

    def convert_inputs(self, inputs: Tensors) -> Tensors:
        """The replica has checked them against `dims`."""
        batch_size = get_batch_size(self.max_batch_size, inputs)
        if batch_size > self.max_batch_size:
            raise ValueError(f"the request has {batch_size} rows; the model's max_batch_size is {self.max_batch_size}")
        for name, array in inputs.items() if self.max_batch_size > 0 else []:
            if array.shape[:1] != (batch_size,):
                raise ValueError(
                    f"input '{name}' has shape {list(array.shape)}; expected {batch_size} rows, as the first input has"
                )
        for entry in self.reshaped_inputs:
            name = entry["name"]
            if name in inputs:
                inputs[name] = self.reshape_tensor(name, inputs[name], entry["dims"], get_model_shape(entry))
        return inputs

    def convert_outputs(self, outputs: Mapping[str, Array]) -> dict[str, Array]:
        """Drops those that the configuration does not declare, unless it declares none."""
        declared = {
            name: array for name, array in outputs.items() if name in self.output_names or not self.output_names
        }
        for entry in self.reshaped_outputs:
            name = entry["name"]
            if name in declared:
                declared[name] = self.reshape_tensor(name, declared[name], get_model_shape(entry), entry["dims"])
        return declared

    def reshape_tensor(self, name: str, array: Array, source: Sequence[int], target: Sequence[int]) -> Array:
        """The variable dimensions of `target` get the sizes of those of `source`, in order."""
        offset = int(self.max_batch_size > 0)
        try:
            sizes = [array.shape[offset + index] for index, size in enumerate(source) if size < 0]
            return array.reshape([*array.shape[:offset], *(sizes.pop(0) if size < 0 else size for size in target)])
        except (IndexError, ValueError):
            raise RuntimeError(
                f"tensor '{name}' has shape {list(array.shape)}; config.pbtxt reshapes each row from {source} to {target}"
            ) from None

"""Runs a TorchScript module. Importing this module imports PyTorch."""

from __future__ import annotations

import io
import json
import os
import re
import resource
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import torch

from modelpool.context import Context
from modelpool.formats import LoadedModel, Metadata, create_metadata
from modelpool.old_imports import ReshapeCheck
from modelpool.tables import convert_outputs, decode_text
from modelpool.tensors import Array, Tensors, describe_tensor, get_datatype, get_dtype

# PyTorch raises RuntimeError for a wrong shape, datatype or value, but also for these, which no other input would avoid.
MODEL_ERROR_PATTERN = re.compile(
    r"\b(cuda|nvidia|backend|devices?|not (compiled|linked)|internal assert)\b", re.IGNORECASE
)
MEMORY_ERROR_PATTERN = re.compile(r"can't allocate memory|not enough memory|bad_alloc")

PROBE_TIMEOUT_SECONDS = 10

# The probe's memory counts towards the replica's limit, and its inputs may be far larger than those of any request.
MAX_PROBE_BYTES = 64 << 20

# The rows of each generated input, and the height and width of an image.
PROBE_SIZES = ((2, 64), (3, 96))


def load_module(file: Path) -> Any:
    return torch.jit.load(io.BytesIO(file.read_bytes()), map_location="cpu").eval()


def run_module(module: Any, /, *arguments: Any, **keywords: Any) -> Any:
    """Raises ValueError if the module rejects its arguments."""
    try:
        with torch.inference_mode():
            return module(*arguments, **keywords)
    except torch.jit.Error as error:
        _, separator, message = str(error).strip().rpartition("\nbuiltins.ValueError: ")
        if not separator:
            raise
        raise ValueError(message) from error
    except RuntimeError as error:
        # The message follows a traceback of the module's code.
        message = str(error).strip().rpartition("\nRuntimeError: ")[2]
        first_line = message.partition("\n")[0].partition(" Declaration: ")[0]
        if MEMORY_ERROR_PATTERN.search(first_line):
            raise MemoryError from error
        if MODEL_ERROR_PATTERN.search(first_line):
            raise RuntimeError(first_line) from error
        raise ValueError(message) from error


def convert_to_tensor(array: Array) -> Any:
    if array.dtype.hasobject:
        raise ValueError("an input has the datatype BYTES; expected numbers")
    if array.dtype.name == "bfloat16":
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)


def convert_argument(array: Array, type_name: str) -> Any:
    """`type_name` is that of the argument in the schema of `forward`."""
    type_name = re.sub(r"^Optional\[(.*)]$", r"\1", type_name)
    if type_name == "List[Tensor]" and array.ndim > 0:
        return list(convert_to_tensor(array))
    if "Tensor" in type_name:
        return convert_to_tensor(array)
    if type_name.startswith("List["):
        is_column = type_name.count("[") == 1 and array.ndim > 0 and array.size == len(array)
        return decode_text(array.reshape(-1) if is_column else array).tolist()
    return decode_text(array).item() if type_name in ("int", "float", "bool", "str") else convert_to_tensor(array)


def flatten_outputs(result: Any, name: str = "") -> dict[str, Any]:
    """Returns the arrays and values within `result`. The name of a nested one starts with that of its container."""
    if isinstance(result, dict):
        children = [(f"{name}_{key}" if name else str(key), value) for key, value in result.items()]
    elif isinstance(result, tuple) or (isinstance(result, list) and has_tensors(result)):
        children = [(f"{name or 'output'}_{index}", value) for index, value in enumerate(result)]
    else:
        return (
            {} if result is None else {name or "output": convert_tensor(result) if torch.is_tensor(result) else result}
        )
    outputs: dict[str, Any] = {}
    for child_name, value in children:
        for output_name, output in flatten_outputs(value, child_name).items():
            if output_name in outputs:
                raise TypeError(f"two of the module's results have the name '{output_name}'")
            outputs[output_name] = output
    return outputs


def has_tensors(value: Any) -> bool:
    return any(map(has_tensors, value)) if isinstance(value, list) else not isinstance(value, (int, float, str))


def convert_tensor(tensor: Any) -> Any:
    dense = tensor.detach() if tensor.layout == torch.strided else tensor.detach().to_dense()
    if dense.dtype != torch.bfloat16:
        return dense.numpy()
    try:
        return dense.view(torch.int16).numpy().view(get_dtype("BF16"))
    except ValueError as error:
        # A ValueError would blame the request.
        raise TypeError(str(error)) from error


def describe_outputs(module: Any, run_input: Callable[[Array], dict[str, Any]]) -> Metadata:
    """The file has no shapes, so this runs two inputs that fit the first layer. Returns no outputs unless each has their rows."""
    weight = next(each for each in module.parameters() if each.ndim > 1)
    if weight.ndim not in (2, 4):
        return []
    results = []
    for value, (row_count, size) in enumerate(PROBE_SIZES):
        shape = (row_count, weight.shape[1], *[size] * (weight.ndim - 2))
        outputs = run_input(np.full(shape, value, np.float32))
        if not all(each.shape[:1] == (row_count,) for each in outputs.values()):
            return []
        results.append(outputs)
    first, second = results
    if {name: each.ndim for name, each in first.items()} != {name: each.ndim for name, each in second.items()}:
        return []
    return [
        describe_tensor(
            name,
            get_datatype(each.dtype),
            [size if size == second[name].shape[axis] else -1 for axis, size in enumerate(each.shape)],
        )
        for name, each in first.items()
    ]


def limit_probe_memory() -> None:
    """Makes an allocation of this process fail beyond `MAX_PROBE_BYTES`, or half of the replica's unused memory."""
    _, resident_bytes, file_bytes, _, _, data_bytes, _ = (
        int(page_count) * resource.getpagesize() for page_count in Path("/proc/self/statm").read_text().split()
    )
    unused_bytes = int(os.environ.get("MODELPOOL_MEMORY_BYTES", sys.maxsize)) - (resident_bytes - file_bytes)
    limit_bytes = data_bytes + min(MAX_PROBE_BYTES, unused_bytes // 2)
    resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))


def probe_outputs(module: Any, run_input: Callable[[Array], dict[str, Any]]) -> Metadata:
    """Runs `describe_outputs` in a fork, so that it changes no state of the module, and leaves no thread. Returns [] if that fails."""
    reader, writer = os.pipe()
    pid = os.fork()
    if pid == 0:
        try:
            signal.alarm(PROBE_TIMEOUT_SECONDS)
            torch.set_num_threads(1)
            limit_probe_memory()
            os.write(writer, json.dumps(describe_outputs(module, run_input)).encode())
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader, "rb") as stream:
        text = stream.read()
    outputs: Metadata = json.loads(text) if os.waitpid(pid, 0)[1] == 0 and text else []
    return outputs


def load_model(file: Path) -> LoadedModel:
    module = load_module(file)
    arguments = module.forward.schema.arguments[1:]
    type_names = {argument.name: str(argument.type) for argument in arguments}
    names = list(type_names)

    def name_inputs(inputs: Tensors) -> dict[str, Array]:
        """The names of a traced module's arguments are often not the author's."""
        if inputs.keys() <= type_names.keys():
            return inputs
        arrays = {"0" if len(inputs) == 1 else name.rpartition("_")[2]: array for name, array in inputs.items()}
        if len(inputs) > len(names) or set(arrays) != {str(index) for index in range(len(inputs))}:
            raise ValueError(f"the request has the inputs {list(inputs)}; expected {names}, or input_0, input_1, ...")
        return {names[int(index)]: array for index, array in arrays.items()}

    def compute_outputs(inputs: Tensors) -> dict[str, Any]:
        if list(type_names.values()) == ["Dict[str, Tensor]"]:
            keywords = {names[0]: {name: convert_to_tensor(array) for name, array in inputs.items()}}
        else:
            keywords = {name: convert_argument(array, type_names[name]) for name, array in name_inputs(inputs).items()}
        return flatten_outputs(run_module(module, **keywords))

    reshape_check = ReshapeCheck(compute_outputs)

    def predict(inputs: Tensors, context: Context) -> dict[str, Array]:
        reshape_check.reject_ambiguous_inputs(inputs)
        return convert_outputs(compute_outputs(inputs), context.output_names)

    inputs = [describe_tensor(argument.name, "FP32") for argument in arguments if not argument.has_default_value()]
    has_one_tensor = len(inputs) == 1 and type_names[names[0]] == "Tensor"
    outputs = probe_outputs(module, lambda array: compute_outputs(Tensors({names[0]: array}))) if has_one_tensor else []
    if outputs and "input" not in names[1:]:
        # A rollout compares the inputs once the outputs are known, but this one may have any name.
        inputs = [describe_tensor("input", "FP32")]
    return LoadedModel(predict, create_metadata("torchscript", inputs, outputs))

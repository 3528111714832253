#!/usr/bin/env python3
"""Sends ONNX's backend test cases through a local cluster, and lists those that only ONNX Runtime itself passes.

Needs onnx, onnxruntime and tritonclient. Left out are the cases that ONNX Runtime does not implement, and those with
sequences or with 2-bit, 4-bit or 8-bit float elements, which the protocol cannot carry. With onnx before 1.22, seven
Attention cases fail: they expect behaviour that the specification and the pool's ONNX Runtime have since corrected.
"""

import argparse
import contextlib
import itertools
import re
import sys
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime
import tritonclient.grpc as triton
from local_cluster import Cluster, start_cluster
from numpy.typing import NDArray
from onnx import numpy_helper
from tritonclient.utils import InferenceServerException, np_to_triton_dtype

BATCH_SIZE = 40
LOAD_TIMEOUT_SECONDS = 120
UNSUPPORTED_TYPE = re.compile(r"seq|map|float[48]|int[24]\)")
Tensors = dict[str, NDArray[Any]]


@dataclass(frozen=True)
class Case:
    name: str
    model_file: Path
    inputs: Tensors
    expected_outputs: Tensors
    passes_directly: bool


def read_tensors(directory: Path, prefix: str, values: Iterable[onnx.ValueInfoProto]) -> Tensors:
    """Leaves out an optional value that is empty."""
    tensors = {}
    for index, value in enumerate(values):
        data = (directory / f"test_data_set_0/{prefix}_{index}.pb").read_bytes()
        is_optional = value.type.HasField("optional_type")
        tensor = onnx.OptionalProto.FromString(data).tensor_value if is_optional else onnx.TensorProto.FromString(data)
        if tensor.data_type:
            tensors[value.name] = numpy_helper.to_array(tensor)
    return tensors


def is_close(actual: NDArray[Any] | None, expected: NDArray[Any]) -> bool:
    if actual is None or actual.shape != expected.shape:
        return False
    if expected.dtype == object:
        return [item.decode() if isinstance(item, bytes) else item for item in actual.flat] == list(expected.flat)
    if expected.dtype.kind in "iub":
        return np.array_equal(actual, expected)
    return np.allclose(actual.astype(float), expected.astype(float), rtol=1e-3, atol=1e-5, equal_nan=True)


def load_case(model_file: Path) -> Case | None:
    """Returns None for a case that is left out."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = None
    try:
        session = onnxruntime.InferenceSession(model_file, options)
        if any(UNSUPPORTED_TYPE.search(node.type) for node in session.get_inputs() + session.get_outputs()):
            return None
    except Exception as error:  # noqa: BLE001 (the errors of ONNX Runtime have no common class)
        # The pool provides a locale that this host may lack.
        if "locale" not in str(error):
            return None
    directory, graph = model_file.parent, onnx.load(model_file).graph
    initializer_names = {initializer.name for initializer in graph.initializer}
    inputs = read_tensors(directory, "input", (value for value in graph.input if value.name not in initializer_names))
    expected = read_tensors(directory, "output", graph.output)
    passes_directly = False
    # The Python API also fails on valid cases, such as those with BF16 tensors.
    with contextlib.suppress(Exception):
        passes_directly = session is not None and all(map(is_close, session.run(None, inputs), expected.values()))
    return Case(f"{directory.parent.name}-{directory.name}"[:128], model_file, inputs, expected, passes_directly)


def check_case(client: Any, case: Case, deadline: float) -> str:
    """Returns why the case fails, or an empty string. Waits for the model's load until deadline."""
    inputs = []
    for name, array in case.inputs.items():
        # tritonclient takes and returns BF16 tensors as arrays of float32.
        datatype = "BF16" if array.dtype.name == "bfloat16" else np_to_triton_dtype(array.dtype)
        inputs.append(triton.InferInput(name, list(array.shape), datatype))
        inputs[-1].set_data_from_numpy(array.astype(np.float32) if datatype == "BF16" else array)
    while not client.is_model_ready(case.name) and time.monotonic() < deadline:
        time.sleep(0.1)
    try:
        result = client.infer(case.name, inputs)
    except InferenceServerException as error:
        return str(error)
    wrong_names = [name for name, array in case.expected_outputs.items() if not is_close(result.as_numpy(name), array)]
    return f"wrong outputs {wrong_names}" if wrong_names else ""


def check_batch(cluster: Cluster, client: Any, cases: tuple[Case, ...]) -> list[Case]:
    """Replaces the pool with the cases' models, and returns the cases that fail."""
    digests = cluster.push_artifacts(*(case.model_file for case in cases))
    common = {"runtime": "onnx", "quota": {"rate": 100}, "reserve": {"replicas": 1}, "standby_replicas": 0}
    cluster.replace_models(
        [common | {"name": case.name, "approved_digests": [digests[case.model_file]]} for case in cases]
    )
    deadline = time.monotonic() + LOAD_TIMEOUT_SECONDS
    errors = {case.name: error for case in cases if (error := check_case(client, case, deadline))}
    for case in cases:
        if case.name in errors:
            print(
                f"{case.name}{'' if case.passes_directly else ' (also outside the pool)'}: {errors[case.name]}",
                flush=True,
            )
    return [case for case in cases if case.name in errors]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--match", default="*", help="glob for the names of the cases")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    arguments = parser.parse_args()
    onnxruntime.set_default_logger_severity(4)
    model_files = sorted((Path(onnx.__file__).parent / "backend/test/data").glob(f"*/{arguments.match}/model.onnx"))
    cases = [case for case in map(load_case, model_files) if case]
    options = ["--workers=2", "--worker-memory=16GiB", f"--worker-max-models={BATCH_SIZE}"]
    with start_cluster(arguments.installation, *options) as cluster:
        client = triton.InferenceServerClient(cluster.list_nodes("gateway")[0]["grpc"])
        failures = [
            case for batch in itertools.batched(cases, BATCH_SIZE) for case in check_batch(cluster, client, batch)
        ]
    failure_count = sum(case.passes_directly for case in failures)
    print(f"{len(cases) - len(failures)} of {len(cases)} cases pass in the pool; {failure_count} pass only outside it")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())

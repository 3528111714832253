#!/usr/bin/env python3
"""Sends ONNX's backend test cases through a local cluster, and lists those that only ONNX Runtime itself passes.

Needs onnx, onnxruntime and tritonclient. Cases with sequences, optional values or 4- and 8-bit floats are left out,
because the protocol cannot carry them.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime
import tritonclient.grpc as triton
from numpy.typing import NDArray
from onnx import numpy_helper
from tritonclient.utils import InferenceServerException, np_to_triton_dtype

MODELPOOL = Path(__file__).resolve().parents[2] / "bin/modelpool"
BATCH_SIZE = 40
LOAD_TIMEOUT_SECONDS = 120
Tensors = dict[str, NDArray[Any]]


@dataclass(frozen=True)
class Case:
    name: str
    model_file: Path
    inputs: Tensors
    expected_outputs: Tensors


def read_tensors(directory: Path, prefix: str, names: list[str]) -> Tensors:
    files = [directory / f"{prefix}_{index}.pb" for index in range(len(names))]
    return {name: numpy_helper.to_array(onnx.load_tensor(file)) for name, file in zip(names, files, strict=True)}


def is_close(actual: NDArray[Any] | None, expected: NDArray[Any]) -> bool:
    if actual is None or actual.shape != expected.shape:
        return False
    if expected.dtype == object:
        return [item.decode() if isinstance(item, bytes) else item for item in actual.flat] == list(expected.flat)
    return np.allclose(actual, expected, rtol=1e-3, atol=1e-5, equal_nan=True)


def load_case(directory: Path) -> Case | None:
    """Returns None unless the case has only tensors, and ONNX Runtime passes it."""
    try:
        session = onnxruntime.InferenceSession(directory / "model.onnx")
        if not all(node.type.startswith("tensor") for node in session.get_inputs() + session.get_outputs()):
            return None
        data_directory = directory / "test_data_set_0"
        inputs = read_tensors(data_directory, "input", [node.name for node in session.get_inputs()])
        expected = read_tensors(data_directory, "output", [node.name for node in session.get_outputs()])
        passed = all(map(is_close, session.run(None, inputs), expected.values()))
    except Exception:  # noqa: BLE001 (the errors of ONNX Runtime have no common class)
        return None
    name = f"{directory.parent.name}-{directory.name}"[:128]
    return Case(name, directory / "model.onnx", inputs, expected) if passed else None


def check_case(client: Any, case: Case) -> str:
    """Returns why the case fails, or an empty string."""
    deadline = time.monotonic() + LOAD_TIMEOUT_SECONDS
    while not client.is_model_ready(case.name) and time.monotonic() < deadline:
        time.sleep(0.1)
    inputs = []
    for name, array in case.inputs.items():
        inputs.append(triton.InferInput(name, list(array.shape), np_to_triton_dtype(array.dtype)))
        inputs[-1].set_data_from_numpy(array)
    try:
        result = client.infer(case.name, inputs)
    except InferenceServerException as error:
        return str(error)
    wrong_names = [name for name, array in case.expected_outputs.items() if not is_close(result.as_numpy(name), array)]
    return f"wrong outputs {wrong_names}" if wrong_names else ""


def run_modelpool(directory: Path, *arguments: str) -> str:
    return subprocess.check_output([MODELPOOL, *arguments, f"--dir={directory}"], text=True)


def check_batch(directory: Path, client: Any, cases: tuple[Case, ...]) -> int:
    """Replaces the pool with the cases' models, and returns the number of failures."""
    pushed = run_modelpool(directory, "push", *(str(case.model_file) for case in cases))
    digests = {line.split(maxsplit=1)[1]: line.split()[0] for line in pushed.splitlines()}
    common = {"runtime": "onnx", "quota": {"rate": 100}, "reserve": {"replicas": 1}, "standby_replicas": 0}
    models = [common | {"name": case.name, "approved_digests": [digests[str(case.model_file)]]} for case in cases]
    (directory / "pool.json").write_text(json.dumps({"models": models}))
    run_modelpool(directory, "apply", "--prune", "--reapprove", "-f", str(directory / "pool.json"))
    errors = {case.name: error for case in cases if (error := check_case(client, case))}
    for name, error in errors.items():
        print(f"{name}: {error}", flush=True)
    return len(errors)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--match", default="*", help="glob for the names of the cases")
    pattern = parser.parse_args().match
    onnxruntime.set_default_logger_severity(4)
    directories = sorted((Path(onnx.__file__).parent / "backend/test/data").glob(f"*/{pattern}"))
    cases = [case for case in map(load_case, directories) if case]
    with tempfile.TemporaryDirectory(prefix="modelpool-onnx-") as name:
        directory = Path(name)
        size_options = ["--workers=2", "--gateways=1", "--controllers=1", "--worker-memory=16GiB"]
        run_modelpool(directory, "up", "--empty", *size_options, f"--worker-max-models={BATCH_SIZE}")
        try:
            nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
            client = triton.InferenceServerClient(next(node["grpc"] for node in nodes if node["role"] == "gateway"))
            failure_count = sum(check_batch(directory, client, batch) for batch in itertools.batched(cases, BATCH_SIZE))
        finally:
            run_modelpool(directory, "down")
    print(f"{len(cases) - failure_count} of the {len(cases)} cases that ONNX Runtime passes also pass in the pool")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())

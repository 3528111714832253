"""Times `modelpool deploy` until the model serves, for a tiny and a large ONNX model in each form.

Usage: python benchmarks/deploy/run.py [SIZE_MIB]. Needs numpy and onnx. Each run has new weights, and its answer is checked.
"""

import hashlib
import json
import math
import statistics
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

MODELPOOL = Path(__file__).resolve().parents[2] / "bin/modelpool"
RUN_COUNT = 3


def write_model(directory: Path, width: int, form: str, seed: int) -> tuple[Path, float]:
    """Returns the path to deploy, and the first output for an input of ones."""
    weights = np.random.default_rng(seed).random((width, width), np.float32)
    tensors = [helper.make_tensor_value_info(name, TensorProto.FLOAT, [1, width]) for name in "xy"]
    node = helper.make_node("MatMul", ["x", "w"], ["y"])
    graph = helper.make_graph([node], "product", tensors[:1], tensors[1:], [numpy_helper.from_array(weights, "w")])
    file = directory / "model/model.onnx"
    file.parent.mkdir()
    onnx.save(helper.make_model(graph, ir_version=9, opset_imports=[helper.make_opsetid("", 19)]), file)
    archive_file = directory / "model.tar.gz"
    if form == "tar.gz":
        with tarfile.open(archive_file, "w:gz", compresslevel=1) as archive:
            archive.add(file.parent, "model")
    return {"file": file, "directory": file.parent, "tar.gz": archive_file}[form], float(weights[:, 0].sum())


def check_answer(gateway: str, name: str, width: int, expected: float) -> None:
    body = {"inputs": [{"name": "x", "datatype": "FP32", "shape": [1, width], "data": [1] * width}]}
    with urllib.request.urlopen(f"http://{gateway}/v2/models/{name}/infer", json.dumps(body).encode()) as reply:
        actual = json.load(reply)["outputs"][0]["data"][0]
    if not math.isclose(actual, expected, rel_tol=1e-3):
        raise AssertionError(f"model {name} returns {actual}; expected {expected}")


def measure_hash_seconds(byte_count: int) -> float:
    data = bytes(byte_count)
    start = time.monotonic()
    hashlib.sha256(data).digest()
    return time.monotonic() - start


def run_benchmark(pool: Path, size_mib: int) -> None:
    def run_command(*arguments: str | Path) -> float:
        start = time.monotonic()
        subprocess.run([MODELPOOL, *arguments, "--dir", pool], check=True, stdout=subprocess.DEVNULL)
        return time.monotonic() - start

    run_command(
        "up", "--empty", "--workers=1", "--gateways=1", "--controllers=1", f"--worker-memory={6 * size_mib + 1024}MiB"
    )
    try:
        nodes = json.loads((pool / "cluster.json").read_text())["nodes"]
        gateway = next(node["http"] for node in nodes if node["role"] == "gateway")
        print(f"get: {run_command('get'):.2f} s; one SHA-256 pass: {measure_hash_seconds(size_mib << 20):.2f} s")
        large_width = math.isqrt(size_mib << 18)
        cases = [(4, "file"), *((large_width, form) for form in ("file", "directory", "tar.gz"))]
        for index, (width, form) in enumerate(cases):
            seconds = []
            for seed in range(index * RUN_COUNT, (index + 1) * RUN_COUNT):
                with tempfile.TemporaryDirectory() as directory:
                    path, expected = write_model(Path(directory), width, form, seed)
                    seconds.append(run_command("deploy", f"model-{seed}", path))
                check_answer(gateway, f"model-{seed}", width, expected)
                run_command("revoke", f"model-{seed}", "1")
            print(
                f"{4 * width * width} bytes, {form}: {statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})"
            )
    finally:
        run_command("down")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as pool_directory:
        run_benchmark(Path(pool_directory), int(sys.argv[1]) if len(sys.argv) > 1 else 512)

#!/usr/bin/env python3
"""Measures the pipeline of examples/receipt in the pool, beside the same stages in one process.

    receipt.py DIRECTORY --slots 1

DIRECTORY is prepared as that example's README says. Needs scikit-learn, Pillow and onnxruntime, also for the python3 in
PATH. With one slot, no stages run at once. The runs alternate, and a wrong result makes the
exit status 1. CPU times leave out the JIT compilers.
"""

import argparse
import json
import pickle
import runpy
import statistics
import struct
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from cpu_time import list_descendants, read_cpu_seconds
from local_cluster import start_cluster

FILES = {
    "text-detector": "ch_PP-OCRv4_det_infer.onnx",
    "text-recognizer": "ch_PP-OCRv4_rec_infer.onnx",
    "expense-classifier": "classifier.pkl",
    "receipt": "pipeline",
}


class LocalContext:
    """Runs the pipeline's calls in this process, on one thread."""

    def __init__(self, directory: Path) -> None:
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        self.sessions = {
            name: onnxruntime.InferenceSession(directory / file, options)
            for name, file in FILES.items()
            if file.endswith(".onnx")
        }
        self.classifier = pickle.loads((directory / FILES["expense-classifier"]).read_bytes())

    def infer(self, model: str, inputs: dict[str, Any]) -> dict[str, Any]:
        if model in self.sessions:
            return {"output": self.sessions[model].run(None, inputs)[0]}
        return {"predict": self.classifier.predict(inputs["text"])}

    def infer_all(self, calls: list[tuple[str, dict[str, Any]]]) -> list[dict[str, Any]]:
        return [self.infer(*call) for call in calls]


def send_image(address: str, image: bytes) -> dict[str, list[str]]:
    tensor = {"name": "image", "datatype": "BYTES", "shape": [1], "parameters": {"binary_data_size": 4 + len(image)}}
    header = json.dumps({"inputs": [tensor]}).encode()
    request = urllib.request.Request(
        f"http://{address}/v2/models/receipt/infer",
        header + struct.pack("<I", len(image)) + image,
        {"Inference-Header-Content-Length": str(len(header))},
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return {output["name"]: output["data"] for output in json.load(response)["outputs"]}


def sum_cpu_seconds(process_ids: list[int]) -> float:
    tree = process_ids + [descendant for process_id in process_ids for descendant in list_descendants(process_id)]
    return sum(seconds for (_, is_compiler), seconds in read_cpu_seconds(tree).items() if not is_compiler)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--slots", type=int, default=1, help="of the one worker")
    parser.add_argument("--repeats", type=int, default=15)
    arguments = parser.parse_args()
    directory = arguments.directory
    image = (directory / "receipt.jpg").read_bytes()
    pipeline, context = runpy.run_path(str(directory / "pipeline/model.py"))["Model"](), LocalContext(directory)
    pipeline.load(directory / "pipeline")
    options = ["--workers=1", f"--worker-slots={arguments.slots}", "--worker-memory=8GiB", "--worker-max-models=4"]
    runs, wrong_count = [], 0
    with start_cluster(arguments.installation, *options) as cluster:
        for name, file in FILES.items():
            cluster.run_command("deploy", name, directory / file, "--memory=1GiB", "--rate=1000")
        (gateway,), (worker,) = cluster.list_nodes("gateway"), cluster.list_nodes("worker")
        for _ in range(5 + arguments.repeats):
            cpu_start, start = time.process_time(), time.monotonic()
            expected = pipeline.predict({"image": np.array([image], object)}, context)
            own_seconds, own_cpu_seconds = time.monotonic() - start, time.process_time() - cpu_start
            cpu_start, start = sum_cpu_seconds([gateway["pid"], worker["pid"]]), time.monotonic()
            outputs = send_image(gateway["http"], image)
            seconds = time.monotonic() - start
            runs.append(
                (seconds, own_seconds, sum_cpu_seconds([gateway["pid"], worker["pid"]]) - cpu_start, own_cpu_seconds)
            )
            wrong_count += outputs != {name: list(values) for name, values in expected.items()}
    print(outputs)
    for name, column in (("time", 0), ("CPU time", 2)):
        pool, own = (statistics.median(run[index] for run in runs[5:]) for index in (column, column + 1))
        ratios = sorted(run[column] / run[column + 1] for run in runs[5:])
        print(
            f"{name}: {1000 * pool:.0f} ms in the pool, {1000 * own:.0f} ms in one process;"
            f" ratio {statistics.median(ratios):.2f} ({ratios[0]:.2f} to {ratios[-1]:.2f})"
        )
    print(f"{wrong_count} wrong results")
    return 1 if wrong_count else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Compares examples/process in the pool with a direct call of its function, for JPEGs of several sizes. Needs Pillow.

The time in the pool is the worker's service time: from its write of the request to its read of the result.
"""

import argparse
import http.client
import io
import json
import os
import runpy
import shutil
import struct
import time
import urllib.request
from pathlib import Path

from local_pool import Pool, start_pool
from PIL import Image

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/process"
REQUEST_COUNT = 300


def read_service_seconds(pool: Pool) -> float:
    with urllib.request.urlopen(f"http://{pool.get_node('worker')['http']}/metrics") as response:
        lines = response.read().decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith("modelpool_worker_service_seconds_total"))


def compare_times(pool: Pool, width: int) -> None:
    file = io.BytesIO()
    Image.effect_noise((width, width), 20).convert("RGB").save(file, "JPEG")
    jpeg = file.getvalue()
    tensor = {"name": "image", "datatype": "BYTES", "shape": [1], "parameters": {"binary_data_size": len(jpeg) + 4}}
    header = json.dumps({"inputs": [tensor]}).encode()
    body = header + struct.pack("<I", len(jpeg)) + jpeg
    compute_color = runpy.run_path(str(EXAMPLE / "server.py"))["compute_color"]
    connection = http.client.HTTPConnection(pool.get_node("gateway")["http"])
    direct_seconds, pool_seconds = 0.0, -read_service_seconds(pool)
    for _ in range(REQUEST_COUNT):
        start_time = time.perf_counter()
        expected = compute_color(jpeg)
        direct_seconds += time.perf_counter() - start_time
        connection.request("POST", "/v2/models/color/infer", body, {"Inference-Header-Content-Length": len(header)})
        actual = json.load(connection.getresponse())["outputs"][0]["data"]
        if any(abs(value - other) > 1e-3 for value, other in zip(actual, expected, strict=True)):
            raise RuntimeError(f"the pool returned {actual}; expected {expected}")
    pool_seconds += read_service_seconds(pool)
    direct_ms, pool_ms = 1000 * direct_seconds / REQUEST_COUNT, 1000 * pool_seconds / REQUEST_COUNT
    print(f"{len(jpeg):>8} bytes: direct {direct_ms:.2f} ms, pool {pool_ms:.2f} ms, {pool_ms - direct_ms:+.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=Path, help="a checkout or an installation")
    os.environ["MODELPOOL_ALLOW_PROCESS_RUNTIME"] = "true"
    with start_pool(parser.parse_args().installation) as pool:
        digest = pool.run_command("push", shutil.make_archive(str(pool.directory / "color"), "zip", EXAMPLE)).split()[0]
        limits = {"quota": {"rate": 100000}, "reserve": {"replicas": 1}, "memory": "256MiB"}
        pool.apply_models({"name": "color", "runtime": "process", "approved_digests": [digest], **limits})
        for width in [32, 32, 32, 32, 640, 1600] + [32, 640, 1600] * 2:
            compare_times(pool, width)


if __name__ == "__main__":
    main()

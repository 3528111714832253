#!/usr/bin/env python3
"""Checks that no change of a large cached artifact changes an answer, and that a program cannot read the TLS key.

Has the requirements of deployed.py, and needs a directory on ext4, XFS or Btrfs. See journal/independent-check.md.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import shutil
import sys
import time
import zipfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import tritonclient.http as triton_http
from cluster import RECOVERY_TIMEOUT_SECONDS, REPOSITORY, Cluster, build_installation, start_cluster, wait_until
from deployed import start_proxy
from onnx import TensorProto, helper, numpy_helper
from stock_clients import Case, create_photo
from tritonclient.utils import InferenceServerException, np_to_triton_dtype

WORKER = "worker-0"
RUNTIMES = ("synthetic", "onnx", "process")
# Every artifact exceeds 64 MiB, from which a worker loads it in place.
PADDING_BYTES, MATRIX_SIZE = 72 << 20, 4352
RESULT_COUNT = 20
KEY_FILE = "client.key"
KEY_PROBE = "import contextlib\nwith contextlib.suppress(PermissionError):\n    open({!r}).read()\n    exit(1)\n"


def overwrite_file(cached: Path, variant: Path) -> None:
    with cached.open("r+b") as file:
        file.write(variant.read_bytes())


def replace_file(cached: Path, variant: Path) -> None:
    Path(shutil.copyfile(variant, variant.with_suffix(".copy"))).replace(cached)


CHANGES: dict[str, Callable[[Path, Path], object]] = {
    "overwrite": overwrite_file,
    "truncate": lambda cached, _: os.truncate(cached, 4096),
    "replace": replace_file,
    "delete": lambda cached, _: cached.unlink(),
}


@dataclass
class Artifact:
    """variant is a valid artifact of the same size that gives other answers."""

    runtime: str
    digest: str
    cached: Path
    variant: Path

    def is_leased(self) -> bool:
        with contextlib.suppress(FileNotFoundError):
            inode = f":{self.cached.stat().st_ino} "
            return any("LEASE" in line and inode in line for line in Path("/proc/locks").read_text().splitlines())
        return False


def format_header(version: int) -> bytes:
    return json.dumps({"compute_ms": 1, "compute": "wait", "load_ms": 1000, "key": str(version)}).encode()


def write_artifact(path: Path, runtime: str, version: int, key_file: Path) -> None:
    """Version 1 is approved, and version 2 is its variant."""
    if runtime == "synthetic":
        path.write_bytes(format_header(version) + b"\n" + bytes(PADDING_BYTES))
    elif runtime == "onnx":
        weights = numpy_helper.from_array(np.roll(np.eye(MATRIX_SIZE, dtype=np.float32), version, axis=1), "weights")
        inputs, outputs = (
            [helper.make_tensor_value_info(name, TensorProto.FLOAT, [1, MATRIX_SIZE])] for name in ("input", "output")
        )
        layer = helper.make_node("MatMul", ["input", "weights"], ["output"])
        graph = helper.make_graph([layer], runtime, inputs, outputs, [weights])
        onnx.save(helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)]), path)
    else:
        source = KEY_PROBE.format(str(key_file)) + (REPOSITORY / "examples/process/server.py").read_text()
        with zipfile.ZipFile(path, "w") as archive:
            archive.write(REPOSITORY / "examples/process/modelpool.json", "modelpool.json")
            archive.writestr("padding", bytes(PADDING_BYTES))
            archive.writestr("server.py", source if version == 1 else source.replace(".mean)", ".rms )"))


def push_artifact(cluster: Cluster, runtime: str) -> Artifact:
    approved, variant = (cluster.directory / f"{runtime}-{version}" for version in (1, 2))
    for version, path in enumerate((approved, variant), 1):
        write_artifact(path, runtime, version, cluster.tls_directory / "worker/tls.key")
    digest = cluster.run_modelpool("push", approved).split()[0]
    cache_directory = Path(cluster.nodes[WORKER]["data_dir"]) / "artifacts/v1"
    return Artifact(runtime, digest, cache_directory / digest.removeprefix("sha256:"), variant)


def create_case(runtime: str, generator: random.Random) -> Case:
    if runtime == "onnx":
        row = np.random.default_rng(generator.getrandbits(32)).random((1, MATRIX_SIZE), np.float32)
        return Case("input", row, "output", lambda _, output: np.array_equal(output, np.roll(row, 1, axis=1)))
    if runtime == "process":
        jpeg, color = create_photo(generator)
        return Case("image", np.array([jpeg], object), "color", lambda _, output: np.allclose(output, color, rtol=1e-6))
    payload = generator.randbytes(1000)
    expected = [hashlib.sha256(format_header(1) + payload).hexdigest().encode()]
    return Case("input", np.array([payload], object), "output", lambda _, output: bool(output.tolist() == expected))


def collect_results(cluster: Cluster, port: int, model: str, case: Case) -> Counter[str]:
    """Sends case until it has RESULT_COUNT results, or until the timeout. Returns the counts of the outcomes."""
    outcomes: Counter[str] = Counter()
    tensor = triton_http.InferInput(case.input_name, case.tensor.shape, np_to_triton_dtype(case.tensor.dtype))
    tensor.set_data_from_numpy(case.tensor)
    headers = {"authorization": f"Bearer {(cluster.directory / KEY_FILE).read_text().strip()}"}
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    with triton_http.InferenceServerClient(f"127.0.0.1:{port}") as client:
        while outcomes["RESULT"] + outcomes["WRONG_RESULT"] < RESULT_COUNT and time.monotonic() < deadline:
            try:
                output = client.infer(model, [tensor], headers=headers).as_numpy(case.output_name)
                outcomes["RESULT" if case.is_right("", output) else "WRONG_RESULT"] += 1
            except InferenceServerException as error:
                outcomes[error.message().split(":")[0]] += 1
                time.sleep(0.1)
    return outcomes


def set_model(cluster: Cluster, name: str, artifact: Artifact) -> None:
    entry: dict[str, Any] = {"name": name, "runtime": artifact.runtime, "approved_digests": [artifact.digest]}
    entry |= {"memory": "512MiB", "deadline": "2s", "quota": {"rate": 1000}, "reserve": {"replicas": 1}}
    cluster.change_pool("approve", name, lambda pool: pool.update({name: entry}))


def wait_for_lease(artifact: Artifact) -> None:
    """Polls faster than wait_until, because a load holds its lease for a fraction of a second."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not artifact.is_leased():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no lease on {artifact.cached} within {RECOVERY_TIMEOUT_SECONDS} s")
        time.sleep(0.001)


def run_case(cluster: Cluster, port: int, artifact: Artifact, moment: str, change: str, seed: int) -> bool:
    """Loads a new model from artifact, and changes the cached file at moment. Returns whether every result is right."""
    name = f"{artifact.runtime}-{moment}-{change}"
    generator = random.Random(f"{seed} {name}")
    case = create_case(artifact.runtime, generator)
    outcomes: Counter[str] = Counter()
    # The previous case may have left a changed file, which this load replaces.
    set_model(cluster, f"{name}-first", artifact)
    outcomes += collect_results(cluster, port, f"{name}-first", case)
    if moment != "after":
        cluster.change_pool("delete", name, lambda pool: pool.pop(f"{name}-first", None))
        time.sleep(1)
    if moment in ("during", "paused"):
        set_model(cluster, name, artifact)
        wait_for_lease(artifact)
        time.sleep(generator.choice((0, generator.uniform(0, 0.3))))
    # The kernel ends a paused worker's lease after /proc/sys/fs/lease-break-time, so the change precedes the load's end.
    with cluster.inject_fault("pause", [WORKER]) if moment == "paused" else contextlib.nullcontext():
        was_leased, start = artifact.is_leased(), time.monotonic()
        CHANGES[change](artifact.cached, artifact.variant)
        wait_seconds = time.monotonic() - start
    if moment == "before":
        set_model(cluster, name, artifact)
    model = f"{name}-first" if moment == "after" else name
    outcomes += collect_results(cluster, port, model, case)
    cluster.change_pool("delete", name, lambda pool: pool.pop(model, None))
    is_right = outcomes["RESULT"] == 2 * RESULT_COUNT
    details = f"leased {was_leased}, the change took {wait_seconds:.1f} s, {dict(outcomes)}"
    print(f"{'PASS' if is_right else 'FAIL'} {name}: {details}", flush=True)
    return is_right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--paused", action="store_true", help="instead, pause the worker until it loses its lease")
    options = parser.parse_args()
    os.environ["MODELPOOL_ALLOW_PROCESS_RUNTIME"] = "true"
    installation = options.installation or build_installation()
    moments = ["paused"] if options.paused else ["before", "during", "after"]
    changes = ["overwrite", "truncate"] if options.paused else list(CHANGES)
    with (
        start_cluster(options.directory.resolve(), installation, 1, 3, "--tls", "--worker-memory=4GiB") as cluster,
        ThreadPoolExecutor(1 if options.paused else len(RUNTIMES)) as executor,
    ):
        cluster.run_modelpool(
            "keys", "create", "client", "--models", "*", "--secret-file", cluster.directory / KEY_FILE
        )
        artifacts = [push_artifact(cluster, runtime) for runtime in RUNTIMES]
        with start_proxy(cluster) as (port, _):

            def run_cases(artifact: Artifact) -> list[bool]:
                return [run_case(cluster, port, artifact, m, c, options.seed) for m in moments for c in changes]

            verdicts = [verdict for results in executor.map(run_cases, artifacts) for verdict in results]
        wait_until("readiness of the worker", lambda: cluster.is_ready(WORKER))
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())

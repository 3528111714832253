#!/usr/bin/env python3
"""Measures what one of many small ONNX models costs a worker, in a shared process or in one of its own.

    density.py MODELS --count 5000
    density.py MODELS --count 40 --isolation process

The models are written to the directory MODELS, and all differ: perceptrons of 82 KB, forests of 20 trees, and linear
models. Each has its own input, and every result is compared with ONNX Runtime's in this process. The phases are:

    store   The first request to every model, several at a time, with empty caches.
    warm    Requests by a Zipf law to the resident models.
    disk    The worker is killed and started again. First requests, one at a time, load from its cache.
    quiet   The worker is started again with memory for a fifth of the models. A critical model gets steady requests.
    churn   The same, beside a scan of the small models at --churn-rate, so that each request evicts and loads.
    crash   200 requests/s by the Zipf law, while the largest model process is killed.

CPU times are per request, by thread. Memory is the PSS of the worker and its processes. All nodes share the caller's CPUs.
"""

import argparse
import contextlib
import http.client
import json
import re
import statistics
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
import psutil
from local_cluster import Cluster, restart_node, start_cluster, wait_until
from models import FEATURE_COUNT, write_forest, write_perceptron

PUSH_BATCH_SIZE = 500
CRITICAL_RATE = 50
CRITICAL_BODY = json.dumps({"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}]})


@dataclass(frozen=True)
class Request:
    model: str
    body: str
    expected: float | None = None
    file: Path | None = None


def prepare_requests(directory: Path, count: int) -> list[Request]:
    """Writes the models that are missing, and returns one request for each."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    requests = []
    for index in range(count):
        file = directory / f"customer{index}.onnx"
        if not file.exists():
            if index % 4 == 2:
                write_forest(file, 20, index)
            else:
                write_perceptron(file, () if index % 8 == 7 else (128, 128), index)
        row = np.random.default_rng(index).random((1, FEATURE_COUNT), np.float32)
        tensor = {"name": "x", "datatype": "FP32", "shape": row.shape, "data": row.ravel().tolist()}
        expected = onnxruntime.InferenceSession(file, options).run(None, {"x": row})[0].item()
        requests.append(Request(file.stem, json.dumps({"inputs": [tensor]}), expected, file))
    return requests


class Client:
    """Keeps a connection for each thread."""

    def __init__(self, address: str) -> None:
        self.address = address
        self.connections = threading.local()
        self.failures: Counter[str] = Counter()

    def send_request(self, request: Request, due_time: float | None = None) -> float:
        """Returns the latency in ms, from due_time if there is one. A wrong answer raises."""
        start_time = due_time or time.monotonic()
        time.sleep(max(0, start_time - time.monotonic()))
        if not hasattr(self.connections, "current"):
            self.connections.current = http.client.HTTPConnection(self.address)
        self.connections.current.request("POST", f"/v2/models/{request.model}/infer", request.body.encode())
        response = self.connections.current.getresponse()
        body = response.read()
        latency_ms = 1000 * (time.monotonic() - start_time)
        if response.status != 200:
            self.failures[re.sub(r"\d+", "N", body.decode())] += 1
        elif request.expected is not None and abs(json.loads(body)["outputs"][0]["data"][0] - request.expected) > 1e-4:
            raise AssertionError(f"{request.model} returned {body!r}; expected {request.expected}")
        return latency_ms

    def send_all(self, requests: Sequence[Request], concurrency: int, rate: float = 0) -> list[float]:
        start_time = time.monotonic() + 0.2
        due_times = [start_time + index / rate if rate else None for index in range(len(requests))]
        with ThreadPoolExecutor(concurrency) as executor:
            return list(executor.map(self.send_request, requests, due_times))


def read_cpu_millis(pids_by_role: dict[str, int]) -> Counter[str]:
    """Returns the CPU time of each role, and of the worker's and its processes' live threads by their names."""
    millis: Counter[str] = Counter()
    for role, pid in pids_by_role.items():
        root = psutil.Process(pid)
        for process in [root, *root.children()]:
            name = role if process is root else "model"
            with contextlib.suppress(psutil.Error, OSError):
                millis[name] += round(1000 * sum(process.cpu_times()[:4]))
                for task in Path(f"/proc/{process.pid}/task").iterdir() if role == "worker" else []:
                    thread = re.sub(r"[- ]?(CompilerThre|\d+$)", "", (task / "comm").read_text().strip())
                    millis[f"{name}/{thread}"] += int((task / "schedstat").read_text().split()[0]) // 1_000_000
    return millis


def read_footprint(pid: int) -> Any:
    processes = [psutil.Process(pid), *psutil.Process(pid).children()]
    return np.sum([(each.memory_full_info().pss / 2**20, each.num_threads(), each.num_fds()) for each in processes], 0)


def kill_largest_child(pid: int) -> None:
    max(psutil.Process(pid).children(), key=lambda process: process.memory_info().rss).kill()


def format_latencies(latencies: list[float]) -> str:
    return (
        f"p50 {statistics.median(latencies):.1f} ms, p99 {np.percentile(latencies, 99):.1f}, max {max(latencies):.1f}"
    )


@contextlib.contextmanager
def measure_phase(name: str, client: Client, pids_by_role: dict[str, int]) -> Iterator[list[float]]:
    """The caller adds the phase's latencies to the list."""
    latencies: list[float] = []
    footprint, cpu_millis = read_footprint(pids_by_role["worker"]), read_cpu_millis(pids_by_role)
    start_time = time.monotonic()
    yield latencies
    count = len(latencies)
    rate = count / (time.monotonic() - start_time)
    costs = {key: round(value / count, 2) for key, value in (read_cpu_millis(pids_by_role) - cpu_millis).items()}
    mebibytes, thread_count, descriptor_count = read_footprint(pids_by_role["worker"])
    print(f"{name}: {count} requests, {rate:.0f}/s, {format_latencies(latencies)}, failed {dict(client.failures)}")
    print(f"  {mebibytes:.0f} MiB ({(mebibytes - footprint[0]) / count:+.2f} for each request),", end=" ")
    print(f"{thread_count:.0f} threads, {descriptor_count:.0f} descriptors")
    print("  CPU ms:", {key: value for key, value in sorted(costs.items()) if value >= 0.02}, flush=True)
    client.failures.clear()


def apply_models(cluster: Cluster, arguments: argparse.Namespace, requests: list[Request]) -> None:
    files = sorted({request.file for request in requests if request.file})
    digests: dict[Path, str] = {}
    for start in range(0, len(files), PUSH_BATCH_SIZE):
        digests |= cluster.push_artifacts(*files[start : start + PUSH_BATCH_SIZE])
    fields = {"runtime": "onnx", "quota": {"rate": 10_000}, "isolation": arguments.isolation}
    fields |= {"standby_replicas": 0, "prefetch": False}
    models = [fields | {"name": each.model, "approved_digests": [digests[each.file]]} for each in requests if each.file]
    artifact = cluster.directory / "critical"
    artifact.write_text('{"compute_ms": 5, "compute": "wait"}\n')
    critical = {"name": "critical", "priority": "critical", "deadline": "180ms", "quota": {"rate": 1000}}
    critical |= {"reserve": {"slots": 1}, "approved_digests": [cluster.push_artifacts(artifact)[artifact]]}
    cluster.replace_models([*models, critical])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("models", type=Path)
    parser.add_argument("--count", type=int, default=5000)
    parser.add_argument("--copies", type=int, default=1, help="models for each file")
    parser.add_argument("--isolation", choices=["process", "shared"])
    parser.add_argument("--churn-rate", type=float, default=100)
    parser.add_argument("--seconds", type=float, default=10, help="of the phases quiet and churn")
    parser.add_argument("--pause", type=float, default=0.02, help="seconds between the requests of the phase disk")
    parser.add_argument("--installation", type=Path)
    arguments = parser.parse_args()
    arguments.models.mkdir(exist_ok=True)
    originals = prepare_requests(arguments.models, arguments.count)
    requests = [replace(each, model=f"{each.model}-{copy}") for copy in range(arguments.copies) for each in originals]
    critical = Request("critical", CRITICAL_BODY)
    options = [
        "--workers=1",
        "--worker-slots=4",
        "--worker-memory=64GiB",
        f"--worker-max-models={len(requests) + 1 if arguments.isolation == 'process' else 8}",
    ]
    with start_cluster(arguments.installation, *options) as cluster, contextlib.ExitStack() as stack:
        apply_models(cluster, arguments, requests)
        client = Client(cluster.list_nodes("gateway")[0]["http"])
        pids = {role: cluster.list_nodes(role)[0]["pid"] for role in ("controller", "gateway", "worker")}
        worker = cluster.list_nodes("worker")[0]

        def answers_request(request: Request) -> bool:
            client.failures.clear()
            client.send_request(request)
            return not client.failures

        def restart_worker(memory_bytes: int) -> None:
            command = re.sub(r"(--memory[=\0])[^\0]+", rf"\g<1>{memory_bytes}", "\0".join(worker["command"]))
            node = worker | {"pid": pids["worker"], "command": command.split("\0")}
            # The leader would load the models again that have just had traffic.
            time.sleep(6)
            pids["worker"] = restart_node(stack, node, psutil.Process().cpu_affinity())
            wait_until("the critical model answers", lambda: answers_request(critical))
            wait_until("a first model answers", lambda: answers_request(requests[-1]))

        wait_until("a first model answers", lambda: answers_request(requests[-1]))
        with measure_phase("store", client, pids) as latencies:
            latencies += client.send_all(requests[:-1], 1 if arguments.isolation == "process" else 16)
        weights = 1 / np.arange(1, len(requests) + 1)
        indexes = np.random.default_rng(0).choice(len(requests), 20_000, p=weights / weights.sum())
        with measure_phase("warm", client, pids) as latencies:
            latencies += client.send_all([requests[index] for index in indexes], 4)
        restart_worker(64 << 30)
        with measure_phase("disk", client, pids) as latencies:
            for request in requests[-2::-1][:200]:
                latencies.append(client.send_request(request))
                time.sleep(arguments.pause)
        restart_worker(len(requests) // 5 * ((257 if arguments.isolation == "process" else 1) << 20))
        steady = [critical] * int(CRITICAL_RATE * arguments.seconds)
        with measure_phase("quiet", client, pids) as latencies:
            latencies += client.send_all(steady, 4, CRITICAL_RATE)
        scan = [requests[index % len(requests)] for index in range(int(arguments.churn_rate * arguments.seconds))]
        with measure_phase("churn", client, pids) as latencies, ThreadPoolExecutor(1) as executor:
            critical_client = Client(client.address)
            critical_latencies = executor.submit(critical_client.send_all, steady, 4, CRITICAL_RATE)
            latencies += client.send_all(scan, 64, arguments.churn_rate)
        print(f"  critical: {format_latencies(critical_latencies.result())}, failed {dict(critical_client.failures)}")
        with measure_phase("crash", client, pids) as latencies:
            threading.Timer(1, kill_largest_child, [pids["worker"]]).start()
            latencies += client.send_all([requests[index] for index in indexes[:2000]], 64, 200)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Serves PP-OCRv4 recognition as the critical model beside a surge of two bulk models, with TLS and a paused worker.

    surge.py MODELS

Needs 6 CPUs, and the downloads and packages that cost.py names. In the surge, MiniLM with two threads gets 12 times its
usual rate, and a perceptron with batching gets 256 requests at a time. Every worker has four CPUs of its own. The reserve
and the memory come from modelpool measure and plan, on other inputs than the load's. Each round sends the same OCR requests
at the same times without and with the surge. With several workers, both pause one with an OCR replica. Latency runs from
the scheduled send time. Exits with 1 if a result differs from ONNX Runtime's, a request is lost, a replica fails, or the
surge adds over 10% to the OCR p99 of all rounds together.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from cost import Generator
from local_cluster import Cluster, bind_process, restart_node, start_cluster, wait_until
from models import MINILM, RECOGNITION, prepare_workload
from workload import Client, Endpoint, Recording, Traffic, create_receipt_line, create_sentence, describe_tensor

MIN_CPU_COUNT = 6
WORKER_SLOTS = 4
OCR_SLOTS_PER_WORKER = 2
OCR_RATE_PER_WORKER = 12
PERCEPTRON_CONCURRENCY = 256
SAMPLE_COUNT = 128
PROFILE_SAMPLE_COUNT = 24
MINILM_RATE_PER_WORKER = 8
SURGE_FACTOR = 12
OCR_DEADLINE = "180ms"
PAUSE_SECONDS = 5
MAX_P99_RATIO = 1.1
FAILURE_METRIC = "modelpool_worker_replica_failures_total"


def count_replica_failures(cluster: Cluster) -> int:
    failure_count = 0.0
    for worker in cluster.list_nodes("worker"):
        tls_directory = cluster.directory / "tls/worker"
        context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
        context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
        with urllib.request.urlopen(f"https://{worker['http']}/metrics", context=context) as response:
            lines = response.read().decode().splitlines()
        failure_count += sum(float(line.split()[-1]) for line in lines if line.startswith(FAILURE_METRIC))
    return int(failure_count)


def plan_reserve(cluster: Cluster, key_file: Path, rate: float, worker_count: int) -> Any:
    random = np.random.default_rng(1)
    request_files = [cluster.directory / f"request-{index}.json" for index in range(PROFILE_SAMPLE_COUNT)]
    for file in request_files:
        tensors = create_receipt_line(random).items()
        inputs = [describe_tensor(name, array) | {"data": array.ravel().tolist()} for name, array in tensors]
        file.write_text(json.dumps({"inputs": inputs}))
    profile = cluster.run_command("measure", "ocr", "--json", "--key-file", key_file, "--request-file", *request_files)
    options = [f"--rate={rate}", f"--p99={OCR_DEADLINE}", f"--failure-share={1 / worker_count % 1}", "--profile=-"]
    options.append(f"--slots-per-replica={OCR_SLOTS_PER_WORKER}")
    plan = subprocess.check_output([cluster.modelpool, "plan", "--json", *options], input=profile, text=True)
    print(f"service times: {json.loads(profile)['service_ms']}\nplan: {json.loads(plan)}", flush=True)
    return json.loads(plan)


def deploy_models(cluster: Cluster, model_files: dict[str, Path], key_file: Path, rates: dict[str, float]) -> int:
    """Returns the number of reserved OCR replicas."""
    digests = cluster.push_artifacts(*model_files.values())
    # Without standby replicas, the first surge forces cold loads.
    common: dict[str, Any] = {"runtime": "onnx", "reserve": {"replicas": 1}, "standby_replicas": 0}
    ocr, minilm, mlp = (
        common | {"name": name, "approved_digests": [digests[file]]} for name, file in model_files.items()
    )
    ocr |= {"priority": "critical", "deadline": "10s", "quota": {"rate": 1000}}
    minilm |= {"priority": "bulk", "deadline": "2s", "quota": {"rate": SURGE_FACTOR * rates["minilm"]}, "threads": 2}
    mlp |= {"priority": "bulk", "deadline": "2s", "quota": {"rate": 10**6}, "batching": {"max_batch_size": 64}}
    cluster.replace_models([ocr])
    wait_until("an OCR replica", lambda: bool(cluster.list_holders("ocr")))
    plan = plan_reserve(cluster, key_file, rates["ocr"], len(cluster.list_nodes("worker")))
    ocr |= {"deadline": OCR_DEADLINE, "quota": {"rate": 2 * rates["ocr"]}}
    ocr |= {"reserve": {"slots": plan["slots"], "replicas": plan["replicas"]}, "memory": plan["memory_bytes"]}
    cluster.replace_models([ocr, minilm, mlp])
    wait_until("the bulk replicas", lambda: all(cluster.list_holders(name) for name in model_files))
    return int(plan["replicas"])


@dataclass(frozen=True)
class Benchmark:
    cluster: Cluster
    endpoint: Endpoint
    clients: dict[str, ProcessPoolExecutor]
    rates: dict[str, float]
    process_groups: dict[str, int]
    replica_count: int
    recordings: list[Recording]
    generator: Generator
    perceptron: dict[str, Any]

    def run_phase(self, name: str, duration_seconds: float, seed: int, *, surge: bool, pause: bool) -> list[float]:
        """Prints the phase's figures, and returns the OCR latencies in milliseconds."""
        wait_until("the whole reserve", lambda: len(self.cluster.list_holders("ocr")) >= self.replica_count)
        process_group = self.process_groups[self.cluster.list_holders("ocr")[0]]
        rates = self.rates | {"minilm": self.rates["minilm"] * (SURGE_FACTOR if surge else 1)}
        start_time = time.monotonic() + 0.5
        futures = [
            client.submit(
                Client.record_traffic, self.endpoint, Traffic(rates[model], start_time, duration_seconds, seed)
            )
            for model, client in self.clients.items()
        ]
        load = None
        if surge:
            load = ThreadPoolExecutor(1).submit(
                self.generator.run_load, self.perceptron, PERCEPTRON_CONCURRENCY, duration_seconds + 0.5
            )
        if pause and len(self.process_groups) > 1:
            time.sleep(duration_seconds / 3)
            os.killpg(process_group, signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            os.killpg(process_group, signal.SIGCONT)
        ocr, minilm = (future.result() for future in futures)
        self.recordings.extend((ocr, minilm))
        times = ", ".join(
            f"{part} {ocr.get_percentile(part, 50):.1f}/{ocr.get_percentile(part, 99):.1f}" for part in ocr.times
        )
        times += f"; longest latency {max(ocr.times['latency']):.1f}"
        bulk = f"MiniLM {dict(minilm.outcomes)}" + (f"; perceptron {load.result()}" if load else "")
        print(f"{name:8} OCR p50/p99 ms: {times}; {dict(ocr.outcomes)}; {bulk}", flush=True)
        return ocr.times["latency"]


def start_benchmark(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> Benchmark:
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < MIN_CPU_COUNT:
        raise SystemExit(f"this benchmark needs {MIN_CPU_COUNT} CPUs; it has {len(cpus)}")
    # The gateway gets a sixth of the CPUs. The clients share another sixth with the controller and the store.
    front_count = len(cpus) // 6
    client_cpus, gateway_cpus, worker_cpus = (
        cpus[:front_count],
        cpus[front_count : 2 * front_count],
        cpus[2 * front_count :],
    )
    worker_count = len(worker_cpus) // WORKER_SLOTS
    model_files = {"ocr": arguments.directory / RECOGNITION, "minilm": arguments.directory / MINILM}
    perceptron_file, perceptron_samples = prepare_workload("mlp", arguments.directory.resolve())

    random = np.random.default_rng(2)
    clients = {name: ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) for name in model_files}
    loads = []
    for name, create_inputs in (("ocr", create_receipt_line), ("minilm", create_sentence)):
        inputs = [create_inputs(random) for _ in range(SAMPLE_COUNT)]
        loads.append(stack.enter_context(clients[name]).submit(Client.load_samples, name, model_files[name], inputs))

    options = ["--tls", f"--workers={worker_count}", f"--worker-slots={WORKER_SLOTS}", "--worker-memory=2GiB"]
    cluster = stack.enter_context(start_cluster(arguments.installation, *options))
    key_file = cluster.directory / "client.key"
    cluster.run_command("keys", "create", "clients", "--models=*", "--secret-file", key_file)
    (gateway,) = cluster.list_nodes("gateway")
    restart_node(stack, gateway, gateway_cpus)
    process_groups = {
        worker["id"]: restart_node(stack, worker, worker_cpus[index * WORKER_SLOTS :][:WORKER_SLOTS])
        for index, worker in enumerate(cluster.list_nodes("worker"))
    }
    rates: dict[str, float] = {
        "ocr": OCR_RATE_PER_WORKER * worker_count,
        "minilm": MINILM_RATE_PER_WORKER * worker_count,
    }
    replica_count = deploy_models(cluster, model_files | {"mlp": perceptron_file}, key_file, rates)

    process_ids = [os.getpid(), *(process.pid or 0 for process in multiprocessing.active_children())]
    process_ids += [node["pid"] for role in ("controller", "store") for node in cluster.list_nodes(role)]
    for process_id in process_ids:
        bind_process(process_id, client_cpus)
    for load in loads:
        load.result()
    authority = (cluster.directory / "tls/ca.crt").read_bytes()
    endpoint = Endpoint(gateway["grpc"], authority, key_file.read_text().strip())
    # It must not delay the OCR client, whose CPUs it shares.
    generator = Generator(stack, cluster.modelpool.parents[1], client_cpus, niceness=19)
    perceptron = {"protocol": "grpc", "model": "mlp", "samples": perceptron_samples, "callers": PERCEPTRON_CONCURRENCY}
    perceptron |= {"port": int(gateway["grpc"].rpartition(":")[2]), "key": endpoint.key}
    perceptron |= {"authority": cluster.directory / "tls/ca.crt"}
    return Benchmark(cluster, endpoint, clients, rates, process_groups, replica_count, [], generator, perceptron)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="has the downloaded models")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=20, help="duration of a phase")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        benchmark = start_benchmark(stack, arguments)
        benchmark.run_phase("warm-up", arguments.seconds, 0, surge=True, pause=False)
        latencies: dict[str, list[float]] = {"no surge": [], "surge": []}
        for seed in range(1, arguments.rounds + 1):
            for name, values in latencies.items():
                values += benchmark.run_phase(name, arguments.seconds, seed, surge=name == "surge", pause=True)
        failure_count = count_replica_failures(benchmark.cluster)
    wrong_count, lost_count = (sum(each.outcomes[name] for each in benchmark.recordings) for name in ("wrong", "lost"))
    wrong_count += benchmark.generator.wrong_count
    print(f"{wrong_count} wrong results, {lost_count} lost requests, {failure_count} failed replicas")
    baseline_ms, surge_ms = (np.percentile(values, 99, method="higher") for values in latencies.values())
    print(f"the OCR p99 is {baseline_ms:.1f} ms without the surge, and {surge_ms:.1f} ms with it")
    is_met = not (wrong_count or lost_count or failure_count) and surge_ms <= MAX_P99_RATIO * baseline_ms
    return 0 if is_met else 1


if __name__ == "__main__":
    sys.exit(main())

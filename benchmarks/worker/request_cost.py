#!/usr/bin/env python3
"""Measures the CPU time that a worker and its model processes spend on a request at a low rate, on cold caches.

Usage: benchmarks/worker/request_cost.py INSTALLATION... [--rate 140] [--seconds 60] [--mix month-end|ledger]

Starts one new worker from each installation, side by side, with TLS and synthetic models that sleep. In place of a
gateway, this script sends each worker the same Poisson arrivals over three links, and checks every answer. The table has
microseconds per request for each third of the run. A gateway would divide the requests unevenly, and the cost of a request
falls with the rate.
"""

import argparse
import asyncio
import collections
import contextlib
import hashlib
import itertools
import json
import os
import random
import signal
import ssl
import struct
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

from local_pool import Pool

LINK_COUNT = 3
PHASE_COUNT = 3
REFUSED_FIELD, COMPLETED_FIELD = 4, 5

# Every id has four bytes as a varint.
ATTEMPT_IDS = itertools.count(1 << 21)


class Model(NamedTuple):
    name: str
    compute_millis: float
    weight: int
    # None for a log-normal size with a median of 40 KB.
    input_bytes: int | None
    # None if its dispatches have the mode QUEUE, and so get no start notice.
    notice_delay_nanos: int | None
    priority: str = "standard"
    slots_per_worker: float = 0


MIXES = {
    "month-end": [Model("large", 30, 1, None, 0), Model("medium", 20, 1, 8000, None), Model("small", 5, 2, 600, 0)],
    # At 450 requests/s, short requests often preempt the bulk ones.
    "ledger": [
        Model("receipt", 30, 3, None, 0, "critical", 1),
        Model("invoice", 100, 7, None, None, "bulk", 0.1),
        Model("fast", 1, 40, 500, 3_000_000, "critical", 1),
        *(
            Model(f"shared-{index}", 5 + index / 10, weight, 1000, 9_000_000, "standard", 0.1)
            for index, weight in enumerate([25, 12, 8, 5])
        ),
    ],
}


class Request(NamedTuple):
    model: Model
    payload: bytes
    expected_output: bytes


def format_header(model: Model) -> bytes:
    return json.dumps({"compute_ms": model.compute_millis, "compute": "wait"}).encode()


def create_request(generator: random.Random, models: list[Model]) -> Request:
    model = generator.choices(models, [model.weight for model in models])[0]
    size = model.input_bytes or min(250_000, int(generator.lognormvariate(10.6, 0.79)))
    data = generator.randbytes(size)
    # One BYTES tensor of shape [1], as TensorBatch encodes it.
    payload = struct.pack("<IH5sBBIII", 1, 5, b"input", 13, 1, 1, size + 4, size) + data
    return Request(model, payload, hashlib.sha256(format_header(model) + data).hexdigest().encode())


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, contents: bytes) -> bytes:
    return encode_varint(number << 3 | 2) + encode_varint(len(contents)) + contents


def encode_dispatch(attempt_id: bytes, request: Request, digest: str) -> bytes:
    deadline = struct.pack("<q", time.monotonic_ns() + 1_000_000_000)
    fields = [b"\x08", attempt_id, encode_field(2, request.model.name.encode()), encode_field(3, digest.encode())]
    fields += [b"\x21", deadline, b"\x39", deadline]
    if request.model.notice_delay_nanos is not None:
        # As for a critical model: START_ANY with a max_wait_nanos, which the worker answers with a start notice.
        fields += [b"\x28\x02\x30", encode_varint(100_000_000)]
        fields += [b"\x70", encode_varint(request.model.notice_delay_nanos)]
    header = encode_field(1, b"".join(fields))
    return struct.pack(">IBI", 4 + len(header) + len(request.payload), 0, len(header)) + header + request.payload


def read_cpu_nanos(pid: int, role: str) -> collections.Counter[str]:
    """Compiler threads come and go, so their time is the process's less that of the other threads."""
    times = collections.Counter({f"{role} compilers": time.clock_gettime_ns((~pid << 3) | 2)})
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if " Compiler" not in (thread / "comm").read_text():
                nanos = int((thread / "schedstat").read_text().split()[0])
                times.update({role: nanos, f"{role} compilers": -nanos})
    return times


class Worker:
    def __init__(self, installation: Path, node: Any) -> None:
        arguments = node["command"][node["command"].index("worker") :]
        self.port = int(arguments[arguments.index("--link-port") + 1])
        self.log_file = Path(node["log_file"])
        with self.log_file.open("w") as log:
            self.process = subprocess.Popen([installation / "bin/modelpool", *arguments], stdout=log, stderr=log)
        self.expected_outputs: dict[bytes, bytes] = {}
        self.counts: collections.Counter[str] = collections.Counter()

    def sample_counters(self) -> collections.Counter[str]:
        counters = read_cpu_nanos(self.process.pid, "worker")
        for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            for child in children.read_text().split():
                counters.update(read_cpu_nanos(int(child), "models"))
        counters.update(self.counts)
        return counters

    async def read_replies(self, reader: asyncio.StreamReader) -> None:
        await reader.readexactly(8)
        while True:
            body = await reader.readexactly(struct.unpack(">IB", await reader.readexactly(5))[0])
            # The header's length and clock_nanos precede the reply, whose first field is attempt_id.
            if (field := body[13] >> 3) in (REFUSED_FIELD, COMPLETED_FIELD):
                offset = body.index(8, 15) + 1
                correct = body.endswith(self.expected_outputs.pop(body[offset : offset + 4]))
                self.counts["refused" if field == REFUSED_FIELD else "results" if correct else "wrong"] += 1

    async def send_requests(self, tls: ssl.SSLContext, digests: dict[Model, str], rate: float, seed: int) -> None:
        generator = random.Random(0)
        requests = [create_request(generator, list(digests)) for _ in range(600)]
        generator.seed(seed)
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port, ssl=tls)
        writer.write(b"MPOL\0\1\0\2")
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.read_replies(reader))
            send_time = time.monotonic()
            while True:
                send_time += generator.expovariate(rate)
                await asyncio.sleep(send_time - time.monotonic())
                attempt_id, request = encode_varint(next(ATTEMPT_IDS)), generator.choice(requests)
                self.expected_outputs[attempt_id] = request.expected_output
                writer.write(encode_dispatch(attempt_id, request, digests[request.model]))


async def measure_workers(
    workers: list[Worker], tls: ssl.SSLContext, digests: dict[Model, str], rate: float, seconds: float
) -> list[list[collections.Counter[str]]]:
    """Returns each worker's counters at the start and after each phase."""
    async with asyncio.timeout(120):
        while any(worker.log_file.read_text().count("is ready after") < len(digests) for worker in workers):
            await asyncio.sleep(0.5)
    # Spare processes start meanwhile.
    await asyncio.sleep(5)
    samples = [[worker.sample_counters()] for worker in workers]
    async with asyncio.TaskGroup() as tasks:
        senders = [
            tasks.create_task(worker.send_requests(tls, digests, rate / LINK_COUNT, seed))
            for seed in range(LINK_COUNT)
            for worker in workers
        ]
        for _ in range(PHASE_COUNT):
            await asyncio.sleep(seconds / PHASE_COUNT)
            for worker, series in zip(workers, samples, strict=True):
                series.append(worker.sample_counters())
        for sender in senders:
            sender.cancel()
    return samples


def deploy_models(pool: Pool, mix: list[Model], replica_count: int) -> dict[Model, str]:
    digests = {}
    for model in mix:
        (pool.directory / model.name).write_bytes(format_header(model) + b"\n")
        digests[model] = pool.run_command("push", str(pool.directory / model.name)).split()[0]
    limits = {"memory": "1MiB", "deadline": "1s", "quota": {"rate": 1000}}
    models = [
        {
            "name": model.name,
            "priority": model.priority,
            "approved_digests": [digest],
            "reserve": {"replicas": replica_count, "slots": replica_count * model.slots_per_worker},
            **limits,
        }
        for model, digest in digests.items()
    ]
    (pool.directory / "pool.json").write_text(json.dumps({"models": models}))
    pool.run_command("apply", "-f", str(pool.directory / "pool.json"))
    return digests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("installations", nargs="+", type=Path, help="trained outputs of bin/build, the newest last")
    parser.add_argument("--rate", type=float, default=140, help="requests per second to each worker")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--mix", choices=MIXES, default="month-end")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        pool = Pool(options.installations[-1].resolve(), Path(stack.enter_context(tempfile.TemporaryDirectory())))
        sizes = [f"--workers={len(options.installations)}", "--worker-slots=8", "--worker-memory=1GiB"]
        sizes.append(f"--worker-max-models={len(MIXES[options.mix])}")
        pool.run_command("up", "--empty", "--tls", "--controllers=1", "--gateways=1", *sizes)
        stack.callback(pool.run_command, "down")
        digests = deploy_models(pool, MIXES[options.mix], len(options.installations))
        cluster = pool.directory / "cluster"
        nodes = [
            node for node in json.loads((cluster / "cluster.json").read_text())["nodes"] if node["role"] == "worker"
        ]
        workers = []
        for installation, node in zip(options.installations, nodes, strict=True):
            os.kill(node["pid"], signal.SIGKILL)
            workers.append(Worker(installation.resolve(), node))
            stack.callback(workers[-1].process.kill)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname = False
        tls.load_verify_locations(cluster / "tls/gateway/ca.crt")
        tls.load_cert_chain(cluster / "tls/gateway/tls.crt", cluster / "tls/gateway/tls.key")
        samples = asyncio.run(measure_workers(workers, tls, digests, options.rate, options.seconds))
    for installation, series in zip(options.installations, samples, strict=True):
        print(installation, {key: series[-1][key] for key in ("results", "refused", "wrong")})
        for key in ("worker", "worker compilers", "models", "models compilers"):
            costs = (
                (after[key] - before[key]) / 1000 / (after["results"] - before["results"])
                for before, after in itertools.pairwise(series)
            )
            print(f"  {key:17}", *(f"{cost:6.0f}" for cost in costs))
    if any(series[-1]["wrong"] for series in samples):
        raise SystemExit("some results are wrong")


if __name__ == "__main__":
    main()

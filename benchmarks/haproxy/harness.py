"""What the comparisons share: options, CPU sets, processes, and a modelpool cluster with one pinned gateway."""

import argparse
import contextlib
import json
import os
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from static_worker import format_header

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
START_TIMEOUT_SECONDS = 90
H2LOAD_TIMEOUT_SECONDS = 60
Scenario = dict[str, Any]


@dataclass(frozen=True)
class Cpus:
    """Disjoint CPU sets for the clients, the system under test, and everything behind it."""

    load: list[int]
    front: list[int]
    back: list[int]


@dataclass(frozen=True)
class Server:
    """A running system. Each of process_groups is a process id, and the first is the gateway's or the proxy's."""

    http: list[str]
    grpc: list[str]
    authority_file: Path
    key_file: Path
    process_groups: list[int]

    def read_authorization(self) -> str:
        return f"Bearer {self.key_file.read_text().strip()}"

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process_groups[0]}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def is_ready(self) -> bool:
        context = ssl.create_default_context(cafile=self.authority_file)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            return all(opener.open(f"https://{http}/v2/health/ready", timeout=2).status == 200 for http in self.http)
        except OSError:
            return False


class Session(contextlib.ExitStack):
    """A temporary directory and the processes of one run, which end with the with block."""

    def __init__(self) -> None:
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="modelpool-haproxy-")))

    def start_process(self, cpus: list[int], command: Sequence[str | Path]) -> int:
        """Returns the id of the process, which leads a session of its own as a service does."""
        with (self.directory / "processes.log").open("ab") as log:
            process = subprocess.Popen(pin_command(cpus, command), stdout=log, stderr=log, start_new_session=True)
        self.enter_context(process)
        self.callback(process.kill)
        return process.pid

    def wait_until(self, description: str, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                log = (self.directory / "processes.log").read_text()[-2000:]
                raise TimeoutError(f"not within {START_TIMEOUT_SECONDS} s: {description}\n{log}")
            time.sleep(0.2)


def create_parser(description: str | None, gateway_cpu_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("system", choices=("modelpool", "haproxy"))
    parser.add_argument("--gateway-cpus", type=int, default=gateway_cpu_count, help="CPUs of each gateway or proxy")
    parser.add_argument("--installation", type=Path, help="an output of bin/build; by default, this checkout's")
    parser.add_argument("--haproxy-buffer", type=int, default=256 << 10, help="HAProxy's tune.bufsize, in bytes")
    return parser


def divide_cpus(load_count: int, front_count: int) -> Cpus:
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < load_count + front_count + 2:
        raise SystemExit(f"this benchmark needs {load_count + front_count + 2} CPUs; it has {len(cpus)}")
    return Cpus(cpus[:load_count], cpus[load_count : load_count + front_count], cpus[load_count + front_count :])


def pin_command(cpus: list[int], command: Sequence[str | Path]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *map(str, command)]


def run_command(command: Sequence[str | Path], timeout_seconds: float | None = None) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=timeout_seconds).stdout


def find_modelpool(installation: Path | None = None) -> Path:
    return (installation or Path(run_command([REPOSITORY / "bin/build"]).strip())) / "bin/modelpool"


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in listeners]


@contextlib.contextmanager
def stop_processes(process_groups: list[int]) -> Iterator[None]:
    for group in process_groups:
        os.killpg(group, signal.SIGSTOP)
    try:
        yield
    finally:
        for group in process_groups:
            os.killpg(group, signal.SIGCONT)


def start_modelpool(session: Session, scenario: Scenario, cpus: Cpus, installation: Path | None) -> Server:
    """Starts the scenario's workers and single models behind one gateway, with TLS and a client key."""
    modelpool, directory, pool = find_modelpool(installation), session.directory / "cluster", scenario["pool"]

    def run_modelpool(*arguments: str | Path) -> str:
        return run_command(pin_command(cpus.back, [modelpool, *arguments, "--dir", directory]))

    session.callback(run_modelpool, "down")
    sizes = f"--gateways 1 --controllers 1 --workers {pool['workers']} --worker-slots {pool['worker_slots']}"
    run_modelpool("up", "--empty", "--tls", "--worker-memory", "8GiB", *sizes.split())
    entries = []
    for model in scenario["models"]:
        artifact = session.directory / model["name"]
        artifact.write_text(format_header(model, model["name"]) + "\n")
        entries.append(
            {
                "name": model["name"],
                "priority": model["priority"],
                "runtime": "synthetic",
                # Below 32 MiB, a replica has no optimizing compiler, and hashes its inputs at 0.1 GB/s.
                "memory": "64MiB",
                "approved_digests": [run_modelpool("push", artifact).split()[0]],
                "deadline": f"{model['deadline_ms']}ms",
                "quota": {"rate": model["quota_rps"]},
                "reserve": {"slots": model["reserve_slots"], "replicas": model["min_replicas"]},
            }
        )
    (session.directory / "pool.json").write_text(json.dumps({"models": entries}))
    run_modelpool("apply", "-f", session.directory / "pool.json")
    key_file = session.directory / "client.key"
    run_modelpool("keys", "create", "clients", "--models", "*", "--secret-file", key_file)

    # A gateway sizes its threads by the CPUs that it has at its start.
    manifest = json.loads((directory / "cluster.json").read_text())
    gateway = next(node for node in manifest["nodes"] if node["role"] == "gateway")
    os.killpg(gateway["pid"], signal.SIGKILL)

    def has_replicas() -> bool:
        workers = json.loads(run_modelpool("status", "--json"))["workers"]
        ready_count = sum(replica["state"] == "ready" for worker in workers for replica in worker["replicas"])
        return bool(ready_count >= sum(model["min_replicas"] for model in scenario["models"]))

    session.wait_until("the pinned replicas", has_replicas)
    groups = [session.start_process(cpus.front, gateway["command"])]
    groups += [node["pid"] for node in manifest["nodes"] if node is not gateway]
    server = Server([gateway["http"]], [gateway["grpc"]], Path(manifest["ca_file"]), key_file, groups)
    session.wait_until("the gateway's readiness", server.is_ready)
    return server

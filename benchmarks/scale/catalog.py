#!/usr/bin/env python3
"""Measures a local pool of idle models: its idle cost, concurrent changes, a gateway's start and a failover.

The changes arrive at a fixed rate, and create, retrain, edit and delete models in turn. Each is timed from when it was due.
At the end, the pool must have exactly the acknowledged entries.
"""

import argparse
import http.client
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROLES = ("leader", "follower", "gateway", "worker", "store")
PUSH_BATCH_SIZE = 5000
STAGES = ("idle", "changes", "keys", "gateway", "failover")


class Pool:
    """The HTTP ports and the processes of the local cluster in `directory`."""

    def __init__(self, directory: Path) -> None:
        manifest = json.loads((directory / "cluster.json").read_text())
        self.nodes: list[dict[str, Any]] = manifest["nodes"]
        self.token = Path(manifest["admin_token_file"]).read_text().strip()
        self.local = threading.local()
        self.leader = next(node for node in self.nodes if node["role"] == "controller")
        self.find_leader()

    def find_leader(self) -> None:
        leader_id = self.call_admin("GET", "/v1/status?omit_replicas")["leader"]
        self.leader = next(node for node in self.nodes if node["id"] == leader_id)

    def select_nodes(self, role: str) -> list[dict[str, Any]]:
        if role in ("leader", "follower"):
            return [node for node in self.select_nodes("controller") if (node is self.leader) == (role == "leader")]
        return [node for node in self.nodes if node["role"] == role]

    def send_request(self, node: dict[str, Any], method: str, path: str, body: object = None) -> tuple[int, bytes]:
        """Returns status 0 if the node does not answer."""
        connections = self.local.__dict__
        connection = connections.setdefault(node["id"], http.client.HTTPConnection(node["http"], timeout=120))
        try:
            headers = {"Authorization": f"Bearer {self.token}"} if path.startswith("/v1/") else {}
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            connections.pop(node["id"]).close()
            return 0, b""

    def call_admin(self, method: str, path: str, body: object = None) -> Any:
        status, reply = self.send_request(self.leader, method, path, body)
        if status == 0 and method == "GET":
            status, reply = self.send_request(self.leader, method, path, body)
        if status != 200:
            raise RuntimeError(f"{method} {path} has status {status}: {reply[:300]!r}")
        return json.loads(reply)

    def read_cpu_seconds(self) -> dict[str, float]:
        """Returns the mean over the nodes of each role."""

        def read_process(node: dict[str, Any]) -> float:
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        return {role: sum(map(read_process, self.select_nodes(role))) / len(self.select_nodes(role)) for role in ROLES}

    def has_revision(self, role: str, revision: int) -> bool:
        prefix = f"modelpool_{role}_policy_revision ".encode()
        return all(
            float(self.send_request(node, "GET", "/metrics")[1].split(b"\n" + prefix)[1].split()[0]) >= revision
            for node in self.select_nodes(role)
        )


def wait_until(condition: Callable[[], bool]) -> float:
    """Returns the seconds waited."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > 120:
            raise TimeoutError("the condition does not hold after 120 s")
        time.sleep(0.02)
    return time.monotonic() - start


def create_entry(name: str, digests: list[str], rate: int, options: argparse.Namespace) -> dict[str, Any]:
    entry = {"name": name, "runtime": "synthetic", "approved_digests": digests, "active_digest": digests[-1]}
    return entry | {"quota": {"rate": rate}} | ({} if options.standby else {"standby_replicas": 0, "prefetch": False})


def run_paced(rate: float, count: int, task: Callable[[int], object]) -> str:
    def time_task(index: int, due: float) -> float:
        task(index)
        return time.monotonic() - due

    start = time.monotonic()
    with ThreadPoolExecutor(200) as executor:
        futures = []
        for index in range(count):
            time.sleep(max(0, start + index / rate - time.monotonic()))
            futures.append(executor.submit(time_task, index, start + index / rate))
    latencies = sorted(1000 * future.result() for future in futures)
    return (
        f"{count / (time.monotonic() - start):.0f}/s, acknowledged after {latencies[count // 2]:.0f} ms (median),"
        f" {latencies[count * 99 // 100]:.0f} ms (p99), {latencies[-1]:.0f} ms (maximum)"
    )


def measure_changes(pool: Pool, entries: dict[str, Any], new_digests: list[str], options: argparse.Namespace) -> None:
    names = list(entries)

    def change_model(index: int) -> None:
        name = f"new-{index}" if index % 4 == 0 else names[index * 7919 % len(names)]
        if index % 4 == 3:
            pool.call_admin("DELETE", f"/v1/pool/models/{name}")
            del entries[name]
            return
        digests = [] if index % 4 == 0 else entries[name]["approved_digests"]
        entries[name] = create_entry(name, digests if index % 4 == 2 else [*digests, new_digests.pop()], 2, options)
        pool.call_admin("PUT", f"/v1/pool/models/{name}", entries[name])

    first_index = 0
    for rate in options.rates:
        count = rate * options.seconds
        before = pool.read_cpu_seconds()
        summary = run_paced(rate, count, lambda index, first=first_index: change_model(first + index))  # type: ignore[misc]
        cpu_times = [
            f"{role} {1000 * (now - before[role]) / count:.1f}" for role, now in pool.read_cpu_seconds().items()
        ]
        revision = pool.call_admin("GET", "/v1/pool/revision")["revision"]
        lag = wait_until(lambda revision=revision: pool.has_revision("worker", revision))  # type: ignore[misc]
        print(f"changes: {summary}; on every worker {lag:.2f} s later; CPU ms per change: {', '.join(cpu_times)}")
        first_index += count


def measure_idle_pool(pool: Pool, options: argparse.Namespace) -> None:
    time.sleep(options.seconds)
    before = pool.read_cpu_seconds()
    time.sleep(options.seconds)
    cores = [f"{role} {(now - before[role]) / options.seconds:.3f}" for role, now in pool.read_cpu_seconds().items()]
    sizes = [f"{role} {len(pool.send_request(pool.select_nodes(role)[0], 'GET', '/metrics')[1])}" for role in ROLES]
    print(f"idle cores: {', '.join(cores)}; bytes of /metrics: {', '.join(sizes)}")
    for path in ("/v1/status", "/v1/models?notable=20", "/v1/pool/models?limit=1000", "/v1/pool"):
        start = time.monotonic()
        status, reply = pool.send_request(pool.leader, "GET", path)
        print(f"GET {path}: status {status}, {len(reply)} bytes in {time.monotonic() - start:.2f} s")


def restart_node(node: dict[str, Any]) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, process_group=0)
    node["pid"] = process.pid
    return process


def measure_recovery(pool: Pool, entries: dict[str, Any], options: argparse.Namespace) -> None:
    processes = []
    try:
        if "gateway" in options.stages:
            gateway = pool.select_nodes("gateway")[0]
            os.killpg(gateway["pid"], signal.SIGKILL)
            wait_until(lambda: pool.send_request(gateway, "GET", "/v2/health/live")[0] == 0)
            processes.append(restart_node(gateway))
            seconds = wait_until(lambda: pool.send_request(gateway, "GET", "/v2/health/ready")[0] == 200)
            print(f"a restarted gateway is ready after {seconds:.1f} s")
        if "failover" in options.stages:
            previous, pool.leader = pool.leader, pool.select_nodes("follower")[0]
            entry = next(iter(entries.values()))
            entry["quota"] = {"rate": 3}
            os.killpg(previous["pid"], signal.SIGKILL)
            path = f"/v1/pool/models/{entry['name']}"
            seconds = wait_until(lambda: pool.send_request(pool.leader, "PUT", path, entry)[0] == 200)
            print(f"a change is acknowledged {seconds:.1f} s after the leader was killed")
            processes.append(restart_node(previous))
            seconds = wait_until(lambda: pool.send_request(previous, "GET", "/v2/health/ready")[0] == 200)
            print(f"the restarted controller is ready after {seconds:.1f} s")
        check_entries(pool, entries)
    finally:
        for process in processes:
            process.kill()
            process.wait()


def check_entries(pool: Pool, entries: dict[str, Any]) -> None:
    def summarize_entry(entry: dict[str, Any]) -> tuple[str, object]:
        return entry["name"], (entry["approved_digests"], entry["active_digest"], entry["quota"]["rate"])

    actual = dict(map(summarize_entry, pool.call_admin("GET", "/v1/pool")["models"]))
    if actual != dict(map(summarize_entry, entries.values())):
        raise RuntimeError(f"the pool's {len(actual)} models differ from the {len(entries)} acknowledged ones")
    print(f"the pool has the {len(entries)} acknowledged entries")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", type=int, default=50_000)
    parser.add_argument("--artifacts", type=int, help="shared by the models; default: one for each")
    parser.add_argument("--keys", type=int, default=2000, help="created in the stage 'keys'")
    parser.add_argument("--rates", type=int, nargs="+", default=[20, 20], help="changes per second, one run each")
    parser.add_argument("--seconds", type=int, default=15, help="of each run")
    parser.add_argument("--stages", nargs="+", choices=STAGES, default=STAGES)
    parser.add_argument("--standby", action="store_true", help="leave standby replicas and prefetching on")
    parser.add_argument("--gateways", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--executable", default=str(Path(__file__).resolve().parents[2] / "bin" / "modelpool"))
    options = parser.parse_args()
    if "changes" in options.stages and options.models < sum(options.rates) * options.seconds:
        parser.error("--models is below the number of changes, which each need a model of their own")
    return options


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory, "cluster")

        def run_command(name: str, *arguments: object) -> str:
            command = [options.executable, name, "--dir", str(directory), *map(str, arguments)]
            return subprocess.check_output(command, text=True)

        artifact_count = options.artifacts or options.models
        files = [
            Path(temporary_directory, f"{index}")
            for index in range(artifact_count + sum(options.rates) * options.seconds // 2 + 2)
        ]
        for file in files:
            file.write_text(json.dumps({"compute_ms": 1, "load_ms": 0, "compute": "wait", "key": file.name}) + "\n")
        try:
            run_command(
                "up", "--empty", "--workers", options.workers, "--gateways", options.gateways, "--controllers", 3
            )
            digests = [
                line.split()[0]
                for start in range(0, len(files), PUSH_BATCH_SIZE)
                for line in run_command("push", *files[start : start + PUSH_BATCH_SIZE]).splitlines()
            ]
            pool = Pool(directory)
            names = [f"customer-{index:06d}" for index in range(options.models)]
            entries = {
                name: create_entry(name, [digests[index % artifact_count]], 1, options)
                for index, name in enumerate(names)
            }
            start = time.monotonic()
            pool.call_admin("PUT", "/v1/pool", {"models": list(entries.values())})
            print(f"{options.models} models are acknowledged after {time.monotonic() - start:.1f} s")
            if "idle" in options.stages:
                measure_idle_pool(pool, options)
            if "changes" in options.stages:
                measure_changes(pool, entries, digests[artifact_count:], options)
            if "keys" in options.stages:
                summary = run_paced(
                    max(options.rates) * 10,
                    options.keys,
                    lambda index: pool.call_admin("POST", "/v1/keys", {"name": f"key-{index}", "models": ["new-*"]}),
                )
                print(f"{options.keys} keys: {summary}")
            measure_recovery(pool, entries, options)
        finally:
            run_command("down")


if __name__ == "__main__":
    main()

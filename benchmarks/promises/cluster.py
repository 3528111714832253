"""Controls a local cluster through the command line, cluster.json and the admin API."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from history import Change, History, Interval, Sample

REPOSITORY = Path(__file__).resolve().parents[2]
RECOVERY_TIMEOUT_SECONDS = 90
# The leader counts a worker as lost this long after its link has closed.
RECONNECTION_SECONDS = 0.1
Pool = dict[str, dict[str, Any]]


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def build_installation() -> Path:
    return Path(run_command(REPOSITORY / "bin/build").strip())


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {RECOVERY_TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, directory: Path, installation: Path, history: History) -> None:
        manifest = json.loads((directory / "cluster.json").read_text())
        self.directory = directory
        self.installation = installation
        self.history = history
        self.nodes: dict[str, dict[str, Any]] = {node["id"]: node for node in manifest["nodes"]}
        self.token = Path(manifest["admin_token_file"]).read_text().strip()
        self.leader = "controller-0"
        self.change_lock: contextlib.AbstractContextManager[object] = contextlib.nullcontext()
        self.tenants: list[dict[str, Any]] = []
        self.tls_directory = directory / "tls"
        self.tls_context: ssl.SSLContext | None = None
        if self.tls_directory.exists():
            self.tls_context = ssl.create_default_context(cafile=self.tls_directory / "ca.crt")
            # /metrics needs a certificate of any role.
            self.tls_context.load_cert_chain(directory / "tls/worker/tls.crt", directory / "tls/worker/tls.key")

    def run_modelpool(self, *arguments: str | Path) -> str:
        return run_command(self.installation / "bin/modelpool", *arguments, "--dir", self.directory)

    def run_in_namespace(self, node: str, *arguments: str) -> str:
        return run_command("ip", "netns", "exec", self.nodes[node]["namespace"], *arguments)

    def list_nodes(self, role: str) -> list[str]:
        return [node for node, entry in self.nodes.items() if entry["role"] == role]

    def call_http(
        self, node: str, path: str, body: str | None = None, revision: int | None = None, timeout: float = 2
    ) -> tuple[int, str]:
        """Sends a GET, or a PUT of body with If-Match: revision. Returns status 0 if there is no reply."""
        headers = {"Authorization": f"Bearer {self.token}"} if path.startswith("/v1/") else {}
        if revision is not None:
            headers["If-Match"] = str(revision)
        address = self.nodes[node]["http"]
        connection = (
            http.client.HTTPSConnection(address, timeout=timeout, context=self.tls_context)
            if self.tls_context
            else http.client.HTTPConnection(address, timeout=timeout)
        )
        with contextlib.closing(connection):
            try:
                connection.request("GET" if body is None else "PUT", path, body, headers)
                response = connection.getresponse()
                return response.status, response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error)

    def read_json(self, path: str) -> Any:
        """Repeats a GET of the admin API until it succeeds."""
        replies = []

        def attempt_read() -> bool:
            replies.append(self.call_http(random.choice(self.list_nodes("controller")), path))
            return replies[-1][0] == 200

        wait_until(f"status 200 for {path}", attempt_read)
        return json.loads(replies[-1][1])

    def read_models(self) -> list[dict[str, Any]]:
        """Returns the pool without the model "marker", which changes continually."""
        return [model for model in self.read_json("/v1/pool")["models"] if model["name"] != "marker"]

    def read_pool(self, controller: str) -> tuple[int, Pool] | None:
        start = time.monotonic()
        status, body = self.call_http(controller, "/v1/pool")
        if status != 200:
            return None
        reply = json.loads(body)
        pool = {model["name"]: model for model in reply["models"]}
        marker = int(pool["marker"]["quota"]["rate"]) if "marker" in pool else 0
        values = {"revision": reply["revision"], "marker": marker}
        self.history.pool_samples.append(Sample(controller, start, time.monotonic(), values))
        return reply["revision"], pool

    def change_pool(self, kind: str, value: str, edit: Callable[[Pool], object]) -> None:
        """Repeats an idempotent edit until it is acknowledged. If-Match keeps a delayed attempt from applying later."""
        change = Change(kind, value, time.monotonic())
        self.history.changes.append(change)

        def attempt_change() -> bool:
            controller = random.choice(self.list_nodes("controller"))
            current = self.read_pool(controller)
            if current is None:
                return False
            revision, pool = current
            edit(pool)
            path = "/v1/pool" + {"approve": "?reapprove", "delete": "?prune"}.get(kind, "")
            pool_file = {"models": list(pool.values())} | ({"tenants": self.tenants} if self.tenants else {})
            status, body = self.call_http(controller, path, json.dumps(pool_file), revision, 8)
            if status == 200:
                change.acknowledged, change.revision = time.monotonic(), json.loads(body)["revision"]
            elif status not in (0, 412, 503) and not (kind == "approve" and self.is_capacity_refusal(status, body)):
                raise RuntimeError(f"{kind} {value}: status {status}, {body}")
            return status == 200

        def attempt_locked_change() -> bool:
            with self.change_lock:
                return attempt_change()

        wait_until(f"acknowledgement of {kind} {value}", attempt_locked_change)

    def is_capacity_refusal(self, status: int, body: str) -> bool:
        """Whether a reply refuses a reserve, while half of the workers are out, as it may for a larger artifact."""
        now = time.monotonic()
        faulty_workers = {fault.subject for fault in self.history.find_faults("worker", now - 1, now)}
        names_reserve = "models[versioned].reserve" in body
        return status == 409 and names_reserve and 2 * len(faulty_workers) >= len(self.list_nodes("worker"))

    def signal_node(self, node: str, signal_number: int) -> None:
        os.killpg(self.nodes[node]["pid"], signal_number)

    def signal_model_processes(self, worker: str, signal_number: int) -> None:
        """Signals the worker's children, but not the worker."""
        now = time.monotonic()
        self.history.faults.append(Interval("model-processes", worker, now, now))
        for child in run_command("pgrep", "-P", str(self.nodes[worker]["pid"])).split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(child), signal_number)

    def reset_leader_link(self, node: str) -> None:
        """Aborts the node's TCP connections to the leader. Needs a kernel with CONFIG_INET_DIAG_DESTROY."""
        host = self.nodes[self.leader]["http"].split(":")[0]
        start = time.monotonic()
        if not self.run_in_namespace(node, "ss", "-HtK", "state", "established", "dst", host):
            raise RuntimeError(f"ss closed no connection from {node} to {self.leader}")
        # Not a fault, which would excuse the node for seconds.
        self.history.phases.append(Interval("reset", node, start, time.monotonic() + RECONNECTION_SECONDS))

    def has_exited(self, node: str) -> bool:
        try:
            return "Threads:\t1\n" in Path(f"/proc/{self.nodes[node]['pid']}/status").read_text()
        except OSError:
            return True

    def copy_disk(self, node: str) -> None:
        """Saves a crash-consistent copy of the node's data directory for the fault old-disk."""
        with self.inject_fault("pause", [node]):
            run_command("cp", "-a", self.nodes[node]["data_dir"], self.directory / f"{node}.old")

    def restart_node(self, node: str, kind: str) -> None:
        entry = self.nodes[node]
        wait_until(f"exit of {node}", lambda: self.has_exited(node))
        if kind in ("empty-disk", "old-disk"):
            shutil.rmtree(entry["data_dir"], ignore_errors=True)
        if kind == "old-disk":
            run_command("cp", "-aT", self.directory / f"{node}.old", entry["data_dir"])
        with Path(entry["log_file"]).open("a") as log:
            entry["pid"] = subprocess.Popen(entry["command"], stdout=log, stderr=log, process_group=0).pid

    def change_routes(self, action: str, nodes: list[str], peers: list[str]) -> None:
        """Adds or deletes blackhole routes between nodes and peers, in their own namespaces. Clients reach both."""
        for sources, destinations in ((nodes, peers), (peers, nodes)):
            hosts = [self.nodes[node]["http"].split(":")[0] for node in destinations]
            batch = "".join(f"route {action} blackhole {host}/32\n" for host in hosts)
            for source in sources:
                command = ["ip", "-n", self.nodes[source]["namespace"], "-batch", "-"]
                subprocess.run(command, input=batch, text=True, check=True)

    @contextlib.contextmanager
    def inject_fault(self, kind: str, nodes: list[str]) -> Iterator[None]:
        """Holds a fault for the with block, then undoes it and waits until restarted nodes are ready.

        kind is pause, isolate (from every other node), cut-controllers, or one that ends in a restart: terminate,
        kill, empty-disk, old-disk. A suffix "/ID" limits the disk fault to the node ID; the others are only killed.
        """
        print(f"{time.strftime('%T')} {kind} {' '.join(nodes)}", flush=True)
        kind, _, disk_node = kind.partition("/")
        faults = [Interval(kind, node, time.monotonic()) for node in nodes]
        self.history.faults.extend(faults)
        if kind in ("isolate", "cut-controllers"):
            peers = [node for node in (self.nodes if kind == "isolate" else self.list_nodes("controller"))]
            peers = [node for node in peers if node not in nodes]
            self.change_routes("add", nodes, peers)
            yield
            self.change_routes("delete", nodes, peers)
        else:
            for node in nodes:
                self.signal_node(node, {"pause": signal.SIGSTOP, "terminate": signal.SIGTERM}.get(kind, signal.SIGKILL))
            yield
            for node in nodes:
                if kind == "pause":
                    self.signal_node(node, signal.SIGCONT)
                else:
                    self.restart_node(node, kind if disk_node in ("", node) else "kill")
            if kind != "pause":
                wait_until(f"readiness of {nodes} after {kind}", lambda: all(map(self.is_ready, nodes)))
        for fault in faults:
            fault.end = time.monotonic()

    def is_ready(self, node: str) -> bool:
        return self.call_http(node, "/v2/health/ready")[0] == 200

    @contextlib.contextmanager
    def erase_controllers(self) -> Iterator[None]:
        """Restarts every controller with an empty disk. The with block must restore a backup."""
        controllers = self.list_nodes("controller")
        faults = [Interval("empty-disk", node, time.monotonic()) for node in controllers]
        self.history.faults.extend(faults)
        for node in controllers:
            self.signal_node(node, signal.SIGKILL)
        for node in controllers:
            self.restart_node(node, "empty-disk")
        wait_until("/v1/members", lambda: all(self.call_http(node, "/v1/members")[0] == 200 for node in controllers))
        yield
        wait_until("readiness after the restore", lambda: all(map(self.is_ready, controllers)))
        for fault in faults:
            fault.end = time.monotonic()

    def expect_equal(self, description: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.history.errors.append(f"{description}: {actual}, expected {expected}")


@contextlib.contextmanager
def start_cluster(
    directory: Path, installation: Path, worker_count: int, gateway_count: int, *options: str, slot_count: int = 4
) -> Iterator[Cluster]:
    """Starts an empty cluster in the new directory. Afterwards, stops it and saves its history there."""
    directory.mkdir(parents=True, exist_ok=True)
    if (directory / "cluster.json").exists():
        raise FileExistsError(f"{directory} already holds a cluster; expected a new directory")
    launcher = installation / "bin/modelpool"
    history = History((installation / "COMMIT").read_text().strip())
    sizes = f"--workers {worker_count} --worker-slots {slot_count} --gateways {gateway_count}".split()
    try:
        run_command(launcher, "up", "--dir", directory, "--empty", "--namespaces", *sizes, *options)
        yield Cluster(directory, installation, history)
    finally:
        history.save(directory / "history.pickle")
        run_command(launcher, "down", "--dir", directory)

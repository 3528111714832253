"""A local pool with TLS, and the proxy and HAProxy in front of it."""

import json
import os
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CHECKOUT = Path(__file__).resolve().parents[2]
TIMEOUT_SECONDS = 90
# Name, milliseconds of compute, and the rest of the model's entry in the pool file.
MODELS: list[tuple[str, int, dict[str, Any]]] = [
    ("receipts", 30, {"priority": "critical", "deadline": "180ms", "quota": {"rate": 2000}, "reserve": {"slots": 32}}),
    ("instant", 0, {"priority": "critical", "deadline": "1s", "quota": {"rate": 100_000}, "reserve": {"slots": 32}}),
    ("invoices", 20, {"priority": "bulk", "deadline": "2s", "quota": {"rate": 50}, "reserve": {"slots": 8}}),
]


@dataclass(frozen=True)
class Endpoint:
    """A process that serves the inference protocol on loopback, with TLS if it has an authority_file."""

    pid: int
    http_port: int
    grpc_port: int
    authority_file: Path | None


def run_command(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.1)


def fetch_text(address: str, path: str, authority_file: Path | None) -> str | None:
    """Return the body of a reply with status 200, or None."""
    handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority_file))
    opener = urllib.request.build_opener(handler, urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"{'https' if authority_file else 'http'}://{address}{path}", timeout=2) as reply:
            return str(reply.read().decode())
    except OSError:
        return None


class Pool:
    """Four gateways and four workers, which stop when stack closes."""

    def __init__(self, stack: ExitStack, directory: Path, *up_options: str) -> None:
        self.stack, self.directory = stack, directory
        self.home = Path(os.environ.get("INSTALLATION") or run_command(CHECKOUT / "bin/build"))
        self.modelpool = str(self.home / "bin/modelpool")
        stack.callback(self.run_modelpool, "down")
        sizes = ["--gateways=4", "--controllers=1", "--workers=4", "--worker-slots=32", "--worker-memory=2GiB"]
        self.run_modelpool("up", "--empty", "--tls", *sizes, *up_options)
        manifest = json.loads((directory / "cluster.json").read_text())
        self.authority_file = Path(manifest["ca_file"])
        self.gateways: list[dict[str, Any]] = [node for node in manifest["nodes"] if node["role"] == "gateway"]
        models = []
        for name, compute_ms, entry in MODELS:
            artifact = directory / f"{name}.model"
            artifact.write_text(json.dumps({"compute_ms": compute_ms, "load_ms": 0, "compute": "wait"}) + "\n")
            digest = self.run_modelpool("push", artifact).split()[0]
            common = {"name": name, "approved_digests": [digest], "memory": "512MiB", "fallback": "manual-review"}
            models.append(entry | common | {"reserve": entry["reserve"] | {"replicas": 4}})
        (directory / "pool.json").write_text(json.dumps({"models": models}))
        self.run_modelpool("apply", "-f", directory / "pool.json")
        wait_until("the replicas", lambda: self.run_modelpool("status", "--json").count('"ready"') >= 4 * len(MODELS))

    def run_modelpool(self, *arguments: str | Path) -> str:
        return run_command(self.modelpool, *arguments, "--dir", self.directory)

    def start_server(self, command: list[str], ports: tuple[int, int], authority_file: Path | None) -> Endpoint:
        process = self.stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.stack.callback(process.terminate)
        wait_until(command[0], lambda: bool(fetch_text(f"127.0.0.1:{ports[0]}", "/v2/health/ready", authority_file)))
        return Endpoint(process.pid, *ports, authority_file)

    def start_proxy(self) -> Endpoint:
        """Start a proxy that is given one gateway, and discovers the others."""
        ports = find_free_port(), find_free_port()
        command = [self.modelpool, "proxy", f"--gateway-addresses={self.gateways[0]['grpc']}"]
        command += [f"--ca-file={self.authority_file}", f"--http-port={ports[0]}", f"--grpc-port={ports[1]}"]
        return self.start_server(command, ports, None)

    def start_haproxy(self, *, client_tls: bool) -> Endpoint:
        """Start HAProxy with the shipped configuration, on two threads like the proxy."""
        ports = find_free_port(), find_free_port()
        tls_directory = self.directory / f"haproxy-{ports[0]}"
        options = ["--role=monitor", "--hosts=127.0.0.1,localhost", f"--output={tls_directory}"]
        run_command(self.modelpool, "certificates", f"--authority-dir={self.authority_file.parent}", *options)
        text = (CHECKOUT / "deploy/haproxy/haproxy.cfg").read_text()
        if not client_tls:
            listener = " ssl crt /etc/haproxy/modelpool/tls.crt alpn h2"
            text = text.replace(listener + ",http/1.1", "").replace(listener, " proto h2")
        text = text.replace("/etc/haproxy/modelpool", str(tls_directory))
        text = text.replace("global\n", "global\n    nbthread 2\n")
        text = text.replace("bind :8000", f"bind 127.0.0.1:{ports[0]}")
        text = text.replace("bind :8001", f"bind 127.0.0.1:{ports[1]}")
        text = text.replace(":18000", f":{find_free_port()}")
        for index, gateway in enumerate(self.gateways):
            text = text.replace(f"g{index}:8000", gateway["http"]).replace(f"g{index}:8001", gateway["grpc"])
            text = text.replace(f"verifyhost g{index}", "verifyhost localhost")
        (tls_directory / "haproxy.cfg").write_text(text)
        command = ["haproxy", "-db", "-f", str(tls_directory / "haproxy.cfg")]
        return self.start_server(command, ports, self.authority_file if client_tls else None)

    def restart_gateway(self, gateway: dict[str, Any], signal_number: signal.Signals, down_seconds: float = 0) -> None:
        os.kill(gateway["pid"], signal_number)
        status_file = Path(f"/proc/{gateway['pid']}/status")
        wait_until("the exit", lambda: not status_file.exists() or "Threads:\t1\n" in status_file.read_text())
        time.sleep(down_seconds)
        process = self.stack.enter_context(subprocess.Popen(gateway["command"], stderr=subprocess.DEVNULL))
        self.stack.callback(process.kill)
        gateway["pid"] = process.pid
        wait_until("readiness", lambda: bool(fetch_text(gateway["http"], "/v2/health/ready", self.authority_file)))

#!/usr/bin/env python3
"""Checks that no upgrade changes which version of a model answers, also for models that have no replica meanwhile.

Creates a cluster with the first installation, and upgrades it through the others to this checkout's. Each model has
completed or halted a rollout, and its earlier digest is still approved. While controllers of two releases run, each
of them leads one further rollout. Needs root. See journal/committed-rollouts.md.
"""

import argparse
import json
import signal
import sys
import time
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path

from cluster import Cluster, build_installation, start_cluster, wait_until

ROLES = ("store", "controller", "worker", "gateway")
SYNTHETIC_INPUT = {"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}
RENAMED_INPUT = {"name": "new", "datatype": "FP32", "shape": [1], "data": [2.0]}


def encode_field(number: int, value: int | bytes) -> bytes:
    """Encodes a protobuf field whose number, value or length is below 128."""
    return bytes([number << 3, value]) if isinstance(value, int) else bytes([number << 3 | 2, len(value)]) + value


def create_onnx(input_name: bytes) -> bytes:
    tensor_type = encode_field(1, encode_field(1, 1) + encode_field(2, encode_field(1, encode_field(1, 1))))
    graph = encode_field(1, encode_field(1, input_name) + encode_field(2, b"output") + encode_field(4, b"Neg"))
    for number, name in ((11, input_name), (12, b"output")):
        graph += encode_field(number, encode_field(1, name) + encode_field(2, tensor_type))
    return encode_field(1, 8) + encode_field(7, graph + encode_field(2, b"g")) + encode_field(8, encode_field(2, 17))


class VersionCheck:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.expected_digests: dict[str, str] = {}
        self.violations: list[str] = []

    def push_content(self, content: bytes) -> str:
        path = self.cluster.directory / "artifact"
        path.write_bytes(content)
        return self.cluster.run_modelpool("push", path).split()[0]

    def push_synthetic(self, key: str) -> str:
        header = {"compute_ms": 1, "load_ms": 200, "compute": "wait", "key": key}
        return self.push_content(json.dumps(header).encode() + b"\n")

    def activate_digest(self, name: str, digest: str) -> None:
        runtime = "onnx" if name == "renamed" else "synthetic"
        settings = {"runtime": runtime, "memory": "300MiB", "quota": {"rate": 1000}, "standby_replicas": 0}
        pool = self.cluster.read_json("/v1/pool")
        models = {model["name"]: model for model in pool["models"]}
        model = models.setdefault(name, {"name": name, "approved_digests": [], **settings})
        model.update(approved_digests=[*model["approved_digests"], digest], active_digest=digest)
        body = json.dumps({"models": list(models.values())})
        wait_until(
            f"the change of {name}", lambda: self.cluster.call_http("controller-0", "/v1/pool", body, None, 8)[0] == 200
        )

    def request_digest(self, name: str, gateway: str = "gateway-0") -> str:
        """Returns the digest that has answered, or the HTTP status."""
        body = json.dumps({"inputs": [RENAMED_INPUT if name == "renamed" else SYNTHETIC_INPUT]}).encode()
        try:
            url = f"http://{self.cluster.nodes[gateway]['http']}/v2/models/{name}/infer"
            with urllib.request.urlopen(url, body, timeout=15) as reply:
                return str(json.load(reply)["model_version"])
        except urllib.error.HTTPError as error:
            return str(error.code)

    def roll_out(self, name: str, digest: str, expected_phase: str) -> None:
        def has_ended() -> bool:
            self.request_digest(name)
            return bool(self.cluster.read_json(f"/v1/models/{name}")["rollout"]["phase"] == expected_phase)

        self.activate_digest(name, digest)
        wait_until(f"the phase {expected_phase} of {name}", has_ended)
        if expected_phase == "complete":
            self.expected_digests[name] = digest

    def check_models(self, step: str) -> None:
        """Restarts the workers first, so that no running replica shows which version has served."""
        self.restart_nodes(self.cluster.list_nodes("worker"))
        for name, expected in self.expected_digests.items():
            for gateway in self.cluster.list_nodes("gateway"):
                outcomes: Counter[str] = Counter()
                deadline = time.monotonic() + 30
                while outcomes[expected] < 20 and time.monotonic() < deadline:
                    outcomes[self.request_digest(name, gateway)] += 1
                    time.sleep(0.02)
                if outcomes[expected] < 20 or set(outcomes) - {expected, "429", "503", "504"}:
                    self.violations.append(f"{step}: {name} at {gateway} gave {dict(outcomes)}; expected {expected}")
        print(f"{step}: {len(self.violations)} violations so far", flush=True)

    def restart_nodes(self, nodes: list[str], installation: Path | None = None) -> None:
        for node in nodes:
            self.cluster.signal_node(node, signal.SIGTERM if len(nodes) == 1 else signal.SIGKILL)
        for node in nodes:
            command = self.cluster.nodes[node]["command"]
            if installation:
                launcher = str(installation / "bin/modelpool")
                command[:] = [launcher if word.endswith("/bin/modelpool") else word for word in command]
            self.cluster.restart_node(node, "restart")
        wait_until(f"readiness of {nodes}", lambda: all(map(self.cluster.is_ready, nodes)))

    def elect_leader(self, candidates: list[str]) -> None:
        def is_elected() -> bool:
            leader = self.cluster.read_json("/v1/status")["leader"]
            if leader not in candidates:
                self.cluster.signal_node(leader, signal.SIGSTOP)
                time.sleep(3)
                self.cluster.signal_node(leader, signal.SIGCONT)
            return leader in candidates

        wait_until(f"a leader among {candidates}", is_elected)

    def create_models(self, has_records: bool) -> None:
        """Release 0.3.0 stores no halt, so its upgrade begins with an undo of every halted rollout."""
        for name in ("retired", "halted") if has_records else ("retired",):
            self.roll_out(name, self.push_synthetic(name), "complete")
            self.roll_out(name, self.push_synthetic(name + ".1"), "complete")
        if has_records:
            self.roll_out("halted", self.push_content(b"not a model"), "halted")
        # No client has used the first digest, so the new signature is accepted.
        self.activate_digest("renamed", self.push_content(create_onnx(b"old")))
        self.roll_out("renamed", self.push_content(create_onnx(b"new")), "complete")
        self.restart_nodes(self.cluster.list_nodes("worker"))

    def upgrade_in_turn(self, installation: Path, is_checked: bool) -> None:
        for role in ROLES:
            for index, node in enumerate(nodes := self.cluster.list_nodes(role)):
                self.restart_nodes([node], installation)
                if is_checked and role == "controller" and index == 1:
                    for count, candidates in enumerate((nodes[:2], nodes[2:], nodes[:2], nodes[2:])):
                        self.elect_leader(candidates)
                        self.check_models(f"a leader among {candidates}")
                        self.roll_out("retired", self.push_synthetic(f"mixed.{count}"), "complete")
            if is_checked:
                self.check_models(f"after the upgrade of each {role}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("old_installations", type=Path, nargs="+", help="outputs of bin/build, the oldest first")
    parser.add_argument("--full-stop", action="store_true", help="stop every node at once for the last upgrade")
    options = parser.parse_args()
    first, *intermediate = (path.resolve() for path in options.old_installations)
    installation = build_installation()
    with start_cluster(options.directory.resolve(), first, 2, 2, "--worker-memory", "2GiB") as cluster:
        check = VersionCheck(cluster)
        check.create_models(has_records=cluster.run_modelpool("--version").split()[-1] >= "0.4.0")
        for other in intermediate:
            check.upgrade_in_turn(other, is_checked=False)
        if options.full_stop:
            check.restart_nodes(list(cluster.nodes), installation)
            check.check_models("after the full stop")
        else:
            check.upgrade_in_turn(installation, is_checked=True)
    print("\n".join(check.violations) or "every result came from the expected version")
    return 1 if check.violations else 0


if __name__ == "__main__":
    sys.exit(main())

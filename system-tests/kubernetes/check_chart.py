#!/usr/bin/env python3
"""Installs, scales and upgrades the Helm chart on a real Kubernetes control plane, which it starts on loopback.

No container runs: a thread takes the kubelets' part, and marks each scheduled pod as ready. PATH needs helm, kubectl,
etcd, kube-apiserver, kube-controller-manager, kube-scheduler (1.34 or later; all are on conda-forge) and openssl.
"""

import argparse
import json
import os
import secrets
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

CHART = str(Path(__file__).resolve().parents[2] / "deploy/helm")
ZONE_LABEL = "topology.kubernetes.io/zone"
ZONES = ["zone-a", "zone-b", "zone-c"]
ROLES = ["store", "controller", "worker", "gateway"]
VALUES = {
    "image": {"repository": "modelpool", "tag": "first"},
    "zones": ZONES,
    "workerGroups": {"python": {"python": True, "allowProcessRuntime": True, "slots": 4}},
}


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(0.5)


def run_command(words: str, *arguments: str) -> str:
    command = [*words.split(), *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, f"{command}: {result.stderr}"
    return result.stdout


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


class ControlPlane:
    """Keeps its files in the working directory."""

    def __init__(self) -> None:
        self.processes: list[subprocess.Popen[bytes]] = []
        self.token = secrets.token_hex(16)
        self.port = find_free_port()
        self.unreachable_nodes: set[str] = set()
        self.started_pods: list[Any] = []
        self.stopped = threading.Event()
        self.kubelet = threading.Thread(target=self.run_kubelets)

    def start_process(self, command: str) -> None:
        with open(f"{command.split()[0]}.log", "w") as log:
            self.processes.append(subprocess.Popen(command.split(), stdout=log, stderr=log))

    def start_components(self) -> None:
        etcd_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
        self.start_process(
            f"etcd --listen-client-urls {etcd_url} --advertise-client-urls {etcd_url} --listen-peer-urls {peer_url}"
            f" --initial-advertise-peer-urls {peer_url} --initial-cluster default={peer_url}"
        )
        request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        run_command("openssl", *request.split(), "-keyout", "server.key", "-out", "server.crt")
        Path("tokens.csv").write_text(f"{self.token},admin,admin,system:masters\n")
        self.start_process(
            f"kube-apiserver --etcd-servers {etcd_url} --bind-address 127.0.0.1 --secure-port {self.port}"
            " --advertise-address 127.0.0.1 --endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24"
            " --tls-cert-file server.crt --tls-private-key-file server.key --token-auth-file tokens.csv"
            " --service-account-key-file server.crt --service-account-signing-key-file server.key"
            " --service-account-issuer test --disable-admission-plugins TaintNodesByCondition"
            " --feature-gates PodTopologyLabelsAdmission=true"
        )
        cluster = {"server": f"https://127.0.0.1:{self.port}", "certificate-authority": "server.crt"}
        configuration = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        Path("kubeconfig").touch(0o600)
        Path("kubeconfig").write_text(json.dumps(configuration))
        os.environ.update(KUBECONFIG=os.path.abspath("kubeconfig"), HOME=os.getcwd(), NO_PROXY="127.0.0.1")
        wait_until("the API server", lambda: self.send_request("GET", "namespaces/default"))
        options = "--kubeconfig kubeconfig --leader-elect=false --secure-port 0"
        self.start_process(f"kube-controller-manager {options} --controllers *,-node-lifecycle-controller")
        self.start_process(f"kube-scheduler {options}")
        self.create_nodes()
        self.kubelet.start()

    def create_nodes(self) -> None:
        capacity = {"cpu": "128", "memory": "512Gi", "ephemeral-storage": "1Ti", "pods": "110"}
        for index in range(9):
            name = f"node-{index}"
            labels = {ZONE_LABEL: ZONES[index % 3], "kubernetes.io/hostname": name}
            status = {"capacity": capacity, "conditions": [{"type": "Ready", "status": "True"}]}
            self.send_request("POST", "nodes", {"metadata": {"name": name, "labels": labels}, "status": status})
        volume = {"capacity": {"storage": "200Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
        for index in range(40):
            self.send_request("POST", "persistentvolumes", {"metadata": {"name": f"volume-{index}"}, "spec": volume})

    def send_request(self, method: str, path: str, body: Any = None) -> Any:
        """Returns None if the API server refuses the request or does not listen."""
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            f"https://127.0.0.1:{self.port}/api/v1/{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}", "Content-Type": content_type},
            method=method,
        )
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="server.crt"))
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request) as response:
                return json.load(response)
        except urllib.error.URLError:
            return None

    def run_kubelets(self) -> None:
        while not self.stopped.wait(0.5):
            for pod in self.send_request("GET", "pods")["items"]:
                metadata = pod["metadata"]
                path = f"namespaces/{metadata['namespace']}/pods/{metadata['name']}"
                if "nodeName" not in pod["spec"] or pod["spec"]["nodeName"] in self.unreachable_nodes:
                    continue
                if "deletionTimestamp" in metadata:
                    self.send_request(
                        "DELETE", path, {"gracePeriodSeconds": 0, "preconditions": {"uid": metadata["uid"]}}
                    )
                elif pod["status"]["phase"] == "Pending":
                    self.started_pods.append(pod)
                    # A time in the past skips minReadySeconds.
                    ready = {"type": "Ready", "status": "True", "lastTransitionTime": "2000-01-01T00:00:00Z"}
                    self.send_request(
                        "PATCH", f"{path}/status", {"status": {"phase": "Running", "conditions": [ready]}}
                    )

    def list_pods(self, namespace: str, role: str) -> list[Any]:
        pods = self.send_request("GET", f"namespaces/{namespace}/pods?labelSelector=role%3D{role}")["items"]
        return [
            pod for pod in pods if pod["status"]["phase"] == "Running" and "deletionTimestamp" not in pod["metadata"]
        ]

    def count_pods(self, namespace: str) -> list[int]:
        return [len(self.list_pods(namespace, role)) for role in ROLES]

    def stop_components(self) -> None:
        self.stopped.set()
        if self.kubelet.is_alive():
            self.kubelet.join()
        for process in self.processes:
            process.kill()
            process.wait()


def upgrade_release(namespace: str, *options: str) -> None:
    common = f"--install --namespace {namespace} --create-namespace --values values.json --wait --timeout 3m"
    run_command("helm", "upgrade", "modelpool", CHART, *common.split(), *options)


def expect_refusal(expected_text: str, namespace: str, *options: str) -> None:
    message = "it succeeded"
    try:
        upgrade_release(namespace, *options)
    except AssertionError as error:
        message = str(error)
    assert expected_text in message, message


def check_installation(plane: ControlPlane) -> None:
    upgrade_release("pool")
    assert plane.count_pods("pool") == [3, 3, 6, 4]
    for role in ROLES:
        pods = plane.list_pods("pool", role)
        counts = Counter(pod["metadata"]["labels"][ZONE_LABEL] for pod in pods)
        assert set(counts) == set(ZONES) and max(counts.values()) - min(counts.values()) <= 1, (role, counts)
    for pod in plane.list_pods("pool", "worker"):
        assert f"--zone={pod['metadata']['labels'][ZONE_LABEL]}" in pod["spec"]["containers"][0]["args"]


def check_scaling(plane: ControlPlane) -> None:
    run_command("kubectl --namespace pool scale deployment --selector group=default --replicas 10")
    wait_until("33 workers", lambda: plane.count_pods("pool") == [3, 3, 33, 4])
    plane.started_pods.clear()
    upgrade_release("pool", "--set", "gateway.replicas=6")
    assert plane.count_pods("pool") == [3, 3, 33, 6]
    run_command("helm rollback modelpool --namespace pool --wait")
    assert plane.count_pods("pool") == [3, 3, 33, 4]
    assert sorted(pod["metadata"]["name"] for pod in plane.started_pods) == ["gateway-4", "gateway-5"]


def check_rollback_of_new_group(plane: ControlPlane) -> None:
    upgrade_release("pool", "--set", "workerGroups.added.slots=2")
    run_command("helm rollback modelpool --namespace pool --wait")
    assert run_command("kubectl --namespace pool get deployments").count("worker-added") == len(ZONES)
    run_command("kubectl --namespace pool delete deployment --selector group=added")
    wait_until("33 workers", lambda: plane.count_pods("pool") == [3, 3, 33, 4])


def check_upgrade(plane: ControlPlane) -> None:
    expect_refusal("upgradeThrough=store", "pool", "--set", "image.tag=second")
    for role in ROLES:
        plane.started_pods.clear()
        upgrade_release("pool", "--set", f"image.tag=second,upgradeThrough={role}")
        assert {pod["metadata"]["labels"]["role"] for pod in plane.started_pods} == {role}
        images = {pod["spec"]["containers"][0]["image"] for pod in plane.list_pods("pool", role)}
        assert images <= {"modelpool:second", "modelpool:second-python"}, images
        if role == "store":
            expect_refusal("upgradeThrough=controller", "pool", "--set", "image.tag=second,upgradeThrough=worker")
    assert plane.count_pods("pool") == [3, 3, 33, 4]


def check_removed_group(plane: ControlPlane) -> None:
    options = ["--set", "image.tag=second,workerGroups.default=null"]
    plane.started_pods.clear()
    upgrade_release("pool", *options)
    assert plane.count_pods("pool") == [3, 3, 33, 4] and not plane.started_pods
    run_command("kubectl --namespace pool scale deployment worker-default-zone-a --replicas 0")
    upgrade_release("pool", *options)
    upgrade_release("pool", *options)
    assert "worker-default-zone-a" not in run_command("kubectl --namespace pool get deployments")
    run_command("kubectl --namespace pool scale deployment --selector group=default --replicas 15")
    wait_until("33 workers", lambda: plane.count_pods("pool") == [3, 3, 33, 4])


def check_unreachable_node(plane: ControlPlane) -> None:
    node = plane.list_pods("pool", "worker")[0]["spec"]["nodeName"]
    plane.unreachable_nodes.add(node)
    # Evicts the pods at once, as the taint node.kubernetes.io/unreachable does after five minutes.
    run_command("kubectl", "taint", "node", node, "lost=true:NoExecute")

    def are_workers_replaced() -> bool:
        return len([pod for pod in plane.list_pods("pool", "worker") if pod["spec"]["nodeName"] != node]) == 33

    wait_until("the replacement of the node's workers", are_workers_replaced)
    plane.unreachable_nodes.clear()
    run_command("helm uninstall modelpool --namespace pool --wait")
    run_command("kubectl --namespace pool delete deployment --selector app=modelpool,role=worker")
    assert len(plane.send_request("GET", "namespaces/pool/persistentvolumeclaims")["items"]) == 12


def check_variants(definition_files: list[str]) -> None:
    variants = ["zones=null", "tls.enabled=false,worker.capabilities=null", "s3.url=s3://models/pool"]
    for file in definition_files:
        run_command("kubectl", "create", "--filename", file)
    if definition_files:
        run_command("kubectl wait --for condition=Established customresourcedefinition --all")
        variants.append("tls.issuerRef.name=issuer,tls.extraHosts.gateway={inference.example.com}")
        variants.append("worker.autoscaling.enabled=true,worker.autoscaling.prometheusUrl=http://a.monitoring.svc:9090")
    for variant in variants:
        manifests = run_command("helm", "template", CHART, "--values", "values.json", "--set", variant)
        Path("manifests.yaml").write_text(manifests)
        run_command("kubectl apply --dry-run=server --validate=strict --filename manifests.yaml")


def check_adoption(plane: ControlPlane, manifests_directory: str) -> None:
    """Follows the steps of deploy/helm/README.md."""
    run_command("kubectl", "create", "namespace", "modelpool")
    run_command("kubectl", "apply", "--kustomize", manifests_directory)
    wait_until("the pods of 0.4.0", lambda: plane.count_pods("modelpool") == [1, 3, 10, 4])
    claims = plane.send_request("GET", "namespaces/modelpool/persistentvolumeclaims")["items"]
    options = ["--take-ownership", "--force-conflicts", "--set", "zones=null"]
    for role in ROLES:
        if role == "gateway":
            expect_refusal("StatefulSet worker must run", "modelpool", *options)
            run_command("kubectl --namespace modelpool delete statefulset worker")
        plane.started_pods.clear()
        upgrade_release("modelpool", *options, "--set", f"upgradeThrough={role}")
        assert {pod["metadata"]["labels"]["role"] for pod in plane.started_pods} == {role}
    wait_until("the pods of the chart", lambda: plane.count_pods("modelpool") == [3, 3, 2, 4])
    for claim in claims:
        path = f"namespaces/modelpool/persistentvolumeclaims/{claim['metadata']['name']}"
        assert plane.send_request("GET", path)["metadata"]["uid"] == claim["metadata"]["uid"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--manifests", type=os.path.abspath, help="deploy/kubernetes of release 0.4.0, to adopt")
    parser.add_argument(
        "--definitions",
        type=os.path.abspath,
        nargs=2,
        default=[],
        help="the CustomResourceDefinitions of KEDA's ScaledObject and cert-manager's Certificate",
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        Path("values.json").write_text(json.dumps(VALUES))
        plane = ControlPlane()
        try:
            plane.start_components()
            check_variants(options.definitions)
            for check in (
                check_installation,
                check_scaling,
                check_rollback_of_new_group,
                check_upgrade,
                check_removed_group,
                check_unreachable_node,
            ):
                check(plane)
                print(f"{check.__name__}: passed", flush=True)
            if options.manifests:
                check_adoption(plane, options.manifests)
                print("check_adoption: passed")
        finally:
            plane.stop_components()


if __name__ == "__main__":
    main()

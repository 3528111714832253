#!/usr/bin/env python3
"""Saves the data that a release writes, for StoredDataTest.

Usage: save_release_data.py MODELPOOL_EXECUTABLE OUTPUT.zip

Every controller receives a snapshot, takes a later one and restarts, which stalls those of release 0.2.1.
One model has completed a rollout. From release 0.4.0, another has halted one, and a third holds a canary.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from pathlib import Path

EXECUTABLE, OUTPUT = sys.argv[1:]
DIRECTORY = Path(tempfile.mkdtemp())
HEADER = json.dumps({"compute_ms": 1, "load_ms": 0, "compute": "wait", "key": "approved"})
rollout_models: dict[str, object] = {}


def run_command(*arguments):
    return subprocess.check_output([EXECUTABLE, *arguments, "--dir", DIRECTORY], text=True)


def call_http(node_id, path, body=None, method=None):
    """Repeats the request until it succeeds."""
    request = urllib.request.Request(
        f"http://{nodes[node_id]['http']}{path}",
        body and json.dumps(body).encode(),
        {"Authorization": "Bearer " + (DIRECTORY / "admin.token").read_text().strip()},
        method=method,
    )
    for _ in range(300):
        with contextlib.suppress(OSError), urllib.request.urlopen(request) as reply:
            return json.loads(reply.read() or "null")
        time.sleep(0.2)
    raise TimeoutError(f"{node_id} does not answer {path}")


def push_model(header):
    (DIRECTORY / "model").write_text(header + "\n")
    return run_command("push", DIRECTORY / "model").split()[0]


def write_pool(digest, rates):
    for rate in rates:
        model = {"name": "triage", "approved_digests": [digest], "quota": {"rate": rate}, "reserve": {"replicas": 1}}
        call_http("controller-0", "/v1/pool", {"models": [model, *rollout_models.values()]}, "PUT")


def roll_out(name, header, *options):
    """Returns the new digest once its rollout has ended. The earlier one stays approved."""
    digest = push_model(header)
    run_command("rollout", "start", name, digest, "--approve", *options)
    subprocess.run([EXECUTABLE, "rollout", "status", name, "--wait", "--dir", DIRECTORY], check=name != "halted")
    return digest


def create_rollouts(triage_digest):
    """Returns the digests that answer for each model."""
    has_records = subprocess.check_output([EXECUTABLE, "--version"], text=True).split()[-1] >= "0.4.0"
    first_digests = {}
    for name in ("completed", "halted", "held") if has_records else ("completed",):
        first_digests[name] = push_model(HEADER.replace("approved", name))
        rollout_models[name] = {"name": name, "approved_digests": [first_digests[name]], "quota": {"rate": 1000}}
        write_pool(triage_digest, [1])
        run_command("rollout", "status", name, "--wait")
    digests = {"completed": [roll_out("completed", HEADER.replace("approved", "completed.1"))]}
    if has_records:
        roll_out("halted", "not a model")
        canary = roll_out("held", HEADER.replace("approved", "held.1"), "--percent", "50")
        digests |= {"halted": [first_digests["halted"]], "held": [first_digests["held"], canary]}
    pool = call_http("controller-0", "/v1/pool")
    rollout_models.update({model["name"]: model for model in pool["models"] if model["name"] != "triage"})
    return digests


def restart_controllers(node_ids, erase_disk):
    for node_id in node_ids:
        os.kill(nodes[node_id]["pid"], signal.SIGKILL)
    time.sleep(1)
    for node_id in node_ids:
        if erase_disk:
            shutil.rmtree(nodes[node_id]["data_dir"])
        process = subprocess.Popen(nodes[node_id]["command"], stderr=subprocess.DEVNULL, process_group=0)
        nodes[node_id]["pid"] = process.pid


def restart_in_turn(erase_disk):
    """The new terms close log segments, so that the next snapshot purges them."""
    for node_id in controller_ids:
        restart_controllers([node_id], erase_disk)
        call_http(node_id, "/v2/health/ready")


run_command("up", "--empty", "--workers", "1", "--gateways", "1", "--controllers", "3", "--worker-max-models", "8")
try:
    nodes = {node["id"]: node for node in json.loads((DIRECTORY / "cluster.json").read_text())["nodes"]}
    controller_ids = [node_id for node_id in nodes if node_id.startswith("controller")]
    revoked_digest, approved_digest = push_model(HEADER.replace("approved", "revoked")), push_model(HEADER)
    token = call_http("controller-0", "/v1/tokens", {"name": "operator", "role": "change"})["token"]
    key = call_http("controller-0", "/v1/keys", {"name": "billing", "models": ["*"]})["key"]
    write_pool(revoked_digest, [1])
    restart_in_turn(erase_disk=False)
    write_pool(approved_digest, range(2, 300))
    restart_in_turn(erase_disk=True)
    serving_digests = create_rollouts(approved_digest)
    write_pool(approved_digest, range(300, 600))
    run_command("snapshot", "save", DIRECTORY / "backup.json")
    expected = {
        name: call_http("controller-0", "/v1/" + name)[name] for name in ("history", "revocations", "tokens", "keys")
    }
    expected |= {"pool": call_http("controller-0", "/v1/pool"), "token": token, "key": key, "header": HEADER}
    expected["serving_digests"] = serving_digests
    (DIRECTORY / "expected.json").write_text(json.dumps(expected))
    restart_controllers(controller_ids, erase_disk=False)
    time.sleep(20)
    print(json.dumps(call_http("controller-0", "/v1/members"), indent=1))
finally:
    run_command("down")

manifest = json.loads((DIRECTORY / "cluster.json").read_text().replace(str(DIRECTORY), "@DIRECTORY@"))
for node in manifest["nodes"]:
    # Leaves out the paths of this host.
    node["command"] = ["modelpool", *node["command"][node["command"].index(node["role"]) :]]
(DIRECTORY / "cluster.json").write_text(json.dumps(manifest, indent=1))
with zipfile.ZipFile(OUTPUT, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
    for path in sorted(DIRECTORY.rglob("*")):
        name = path.relative_to(DIRECTORY)
        if path.is_file() and name.parts[0] not in ("logs", "admin.token", "model") and path.name != "in_use.lock":
            archive.write(path, name)
shutil.rmtree(DIRECTORY)

"""Deploys the models of build_python_models.py, and compares what tritonclient gets with the libraries' own answers.

Arguments: that script's directory, the cluster's directory, and the command that runs modelpool.
"""

import hashlib
import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import tritonclient.grpc
from tritonclient.utils import InferenceServerException, np_to_triton_dtype

RETRY_SECONDS = 60

directory, cluster_directory, command = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:]
cases = {Path(case["file"]).stem: case for case in json.loads((directory / "cases.json").read_text())}
nodes = json.loads((cluster_directory / "cluster.json").read_text())["nodes"]
client = tritonclient.grpc.InferenceServerClient(next(node["grpc"] for node in nodes if node["role"] == "gateway"))


def run_command(*arguments):
    subprocess.run([*command, *arguments, f"--dir={cluster_directory}"], check=True, cwd=directory)


def deploy_model(name):
    run_command("deploy", name, cases[name]["file"], "--deadline=60s", *cases[name]["options"])


def send_request(name, tensors, **headers):
    """Repeats a request that an overload has ended, which other tests on this machine may cause."""
    end_time = time.monotonic() + RETRY_SECONDS
    while True:
        try:
            return send_once(name, tensors, **headers)
        except InferenceServerException as error:
            if not re.search("NO_CAPACITY|MODEL_LOADING|POLICY_STALE", error.message()) or time.monotonic() > end_time:
                raise
        time.sleep(0.2)


def send_once(name, tensors, **headers):
    inputs = []
    for input_name, tensor in tensors.items():
        array = np.array(tensor["values"], tensor["dtype"])
        inputs.append(tritonclient.grpc.InferInput(input_name, array.shape, np_to_triton_dtype(array.dtype)))
        inputs[-1].set_data_from_numpy(array)
    return client.infer(name, inputs, headers={"modelpool-tenant": "shop", **headers})


def check_answer(name, **headers):
    result = send_request(name, cases[name]["inputs"], **headers)
    for output_name, tensor in cases[name]["outputs"].items():
        actual, expected = result.as_numpy(output_name), np.array(tensor["values"], tensor["dtype"])
        assert actual.shape == expected.shape and actual.dtype == expected.dtype, (name, actual, expected)
        if expected.dtype == object:
            assert [element.decode() for element in actual] == expected.tolist(), (name, actual, expected)
        else:
            np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-6, err_msg=name)


def check_refusal(name, tensors, *expected_parts, send=send_request, **headers):
    try:
        send(name, tensors, **headers)
    except InferenceServerException as error:
        assert all(part in error.message() for part in expected_parts), (name, error)
    else:
        raise AssertionError(f"{name} has answered; expected {expected_parts}")


def create_key(name, models):
    run_command(
        "keys", "create", name, f"--models={models}", "--tenant=shop", f"--secret-file={cluster_directory / name}"
    )
    return "Bearer " + (cluster_directory / name).read_text().strip()


with ThreadPoolExecutor(3) as executor:
    list(executor.map(deploy_model, cases))
for model_name in cases:
    check_answer(model_name)
    if model_name != "pipeline":
        check_refusal(model_name, {"input": {"dtype": "float32", "values": [[1, 2, 3, 4, 5]]}}, "BAD_REQUEST")
assert [list(tensor.shape) for tensor in client.get_model_metadata("xgboost").inputs] == [[-1, 4]]

pipeline_inputs = cases["pipeline"]["inputs"]
narrow_key, wide_key = create_key("narrow", "pipeline"), create_key("wide", "pipeline,xgboost")
check_refusal("pipeline", pipeline_inputs, "DEPENDENCY_FAILED", "FORBIDDEN", "xgboost", authorization=narrow_key)
check_answer("pipeline", authorization=wide_key)

run_command("revoke", "sha256:" + hashlib.sha256((directory / "venv.tar.gz").read_bytes()).hexdigest())
check_refusal("pipeline", pipeline_inputs, "model 'pipeline'", send=send_once, authorization=wide_key)
print(f"{len(cases)} models gave their libraries' answers")

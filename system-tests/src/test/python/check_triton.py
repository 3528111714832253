"""Checks the imported example repository against ONNX Runtime through tritonclient.

Argument: the directory in which docs/triton.md has run, to which this adds the classifier in ORT format.
"""

import json
import queue
import sys
from pathlib import Path

import numpy as np
import onnxruntime
import tritonclient.grpc as grpc_client
import tritonclient.http as http_client
from tritonclient.utils import InferenceServerException

directory = Path(sys.argv[1])
nodes = json.loads((directory / "pool/cluster.json").read_text())["nodes"]
gateway = next(node for node in nodes if node["role"] == "gateway")
options = onnxruntime.SessionOptions()
options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_ENABLE_BASIC
options.optimized_model_filepath = str(directory / "classifier.ort")
session = onnxruntime.InferenceSession(directory / "repository/classifier/1/model.onnx", options)
labels = (directory / "repository/classifier/labels.txt").read_text().split()
amounts = np.random.default_rng(1).normal(scale=3, size=(5, 4)).astype(np.float32)


def compute_scores(features):
    return session.run(["probabilities"], {"features": features})[0]


def create_inputs(triton, name, values):
    tensor = triton.InferInput(name, values.shape, "FP32")
    tensor.set_data_from_numpy(values)
    return [tensor]


def check_calls(triton, client):
    scores = compute_scores(amounts)
    for model, expected in (
        ("pipeline", compute_scores(amounts / 10)),
        ("vote", (compute_scores(amounts / 10) + scores) / 2),
    ):
        result = client.infer(model, create_inputs(triton, "amounts", amounts), priority=2)
        np.testing.assert_allclose(result.as_numpy("scores"), expected, atol=1e-5)
    outputs = [triton.InferRequestedOutput("probabilities", class_count=2)]
    result = client.infer("classifier", create_inputs(triton, "features", amounts), "1", outputs)
    for row, texts in zip(scores, result.as_numpy("probabilities"), strict=True):
        for index, text in zip(np.argsort(-row)[:2], texts, strict=True):
            score, actual_index, label = text.decode().split(":")
            assert (int(actual_index), label) == (index, labels[index]) and abs(float(score) - row[index]) < 1e-5
    assert "standardize" in str(client.get_model_repository_index())
    assert "inference_count" in str(client.get_inference_statistics("pipeline"))
    try:
        client.load_model("classifier")
        raise AssertionError("load_model has succeeded")
    except InferenceServerException as error:
        assert "approval" in error.message()


def check_stream(client):
    replies = queue.Queue()
    client.start_stream(lambda result, error: replies.put(error or result))
    for model, row in zip(("classifier", "absent", "classifier"), amounts, strict=False):
        client.async_stream_infer(model, create_inputs(grpc_client, "features", row[None]))
    client.stop_stream()
    first, second, third = (replies.get_nowait() for _ in range(3))
    actual = np.concatenate([first.as_numpy("probabilities"), third.as_numpy("probabilities")])
    np.testing.assert_allclose(actual, compute_scores(amounts[[0, 2]]), atol=1e-5)
    assert "UNKNOWN_MODEL" in second.message()


check_calls(http_client, http_client.InferenceServerClient(gateway["http"]))
check_calls(grpc_client, grpc_client.InferenceServerClient(gateway["grpc"]))
check_stream(grpc_client.InferenceServerClient(gateway["grpc"]))
print("all outputs match")

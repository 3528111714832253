"""Trains a small classifier on generated data, and writes it as an ONNX file.

Usage: python train_classifier.py OUTPUT_FILE. Needs numpy and onnx.
"""

import sys

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

FEATURE_COUNT = 4
CLASS_COUNT = 3
SAMPLE_COUNT = 600


def train_weights() -> tuple[NDArray[np.float32], NDArray[np.float32], float]:
    """Fits a softmax regression to three Gaussian clusters. Returns weights, bias and training accuracy."""
    random = np.random.default_rng(1)
    centers = random.normal(scale=3, size=(CLASS_COUNT, FEATURE_COUNT))
    labels = random.integers(CLASS_COUNT, size=SAMPLE_COUNT)
    features = centers[labels] + random.normal(size=(SAMPLE_COUNT, FEATURE_COUNT))
    weights = np.zeros((FEATURE_COUNT, CLASS_COUNT))
    bias = np.zeros(CLASS_COUNT)
    for _ in range(300):
        scores = np.exp(features @ weights + bias)
        errors = scores / scores.sum(axis=1, keepdims=True) - np.eye(CLASS_COUNT)[labels]
        weights -= 0.1 * features.T @ errors / SAMPLE_COUNT
        bias -= 0.1 * errors.mean(axis=0)
    accuracy = float(np.mean((features @ weights + bias).argmax(axis=1) == labels))
    return weights.astype(np.float32), bias.astype(np.float32), accuracy


def write_model(output_file: str) -> None:
    weights, bias, accuracy = train_weights()
    graph = helper.make_graph(
        [
            helper.make_node("Gemm", ["features", "weights", "bias"], ["logits"]),
            helper.make_node("Softmax", ["logits"], ["probabilities"]),
            helper.make_node("ArgMax", ["logits"], ["label"], axis=1, keepdims=0),
        ],
        "classifier",
        [helper.make_tensor_value_info("features", TensorProto.FLOAT, ["batch", FEATURE_COUNT])],
        [
            helper.make_tensor_value_info("probabilities", TensorProto.FLOAT, ["batch", CLASS_COUNT]),
            helper.make_tensor_value_info("label", TensorProto.INT64, ["batch"]),
        ],
        [numpy_helper.from_array(weights, "weights"), numpy_helper.from_array(bias, "bias")],
    )
    onnx.save(helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)]), output_file)
    print(f"wrote {output_file}; training accuracy {accuracy:.3f}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    write_model(sys.argv[1])

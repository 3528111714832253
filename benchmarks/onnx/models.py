"""The workloads of cost.py: their models, their requests, and the outputs that ONNX Runtime gives for them."""

import base64
import itertools
import json
import zipfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime
import python_program
from onnx import helper, numpy_helper
from PIL import Image, ImageDraw, ImageFont
from workload import WORDS, Tensors, create_receipt_line, describe_tensor

FEATURE_COUNT = python_program.FEATURE_COUNT
MINILM = "all-minilm-l6-v2.onnx"
DETECTION = "ch_PP-OCRv4_det_infer.onnx"
RECOGNITION = "ch_PP-OCRv4_rec_infer.onnx"


def write_graph(file: Path, nodes: list[Any], weights: list[Any]) -> None:
    x, y = (
        helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, ["rows", width])
        for name, width in (("x", FEATURE_COUNT), ("y", 1))
    )
    versions = [helper.make_opsetid("", 17), helper.make_opsetid("ai.onnx.ml", 3)]
    graph = helper.make_graph(nodes, file.stem, [x], [y], weights)
    onnx.save(helper.make_model(graph, opset_imports=versions, ir_version=9), file)


def write_perceptron(file: Path, widths: tuple[int, ...] = (512, 512, 512), seed: int = 0) -> None:
    """Hidden layers of these widths, with random weights."""
    random = np.random.default_rng(seed)
    nodes, weights = [], []
    for index, shape in enumerate(itertools.pairwise([FEATURE_COUNT, *widths, 1])):
        matrix = random.standard_normal(shape, np.float32) * np.float32(np.sqrt(2 / shape[0]))
        weights.append(numpy_helper.from_array(matrix, f"w{index}"))
        nodes.append(helper.make_node("MatMul", [f"a{index - 1}" if index else "x", f"w{index}"], [f"z{index}"]))
        nodes.append(
            helper.make_node(
                *(("Identity", [f"z{index}"], ["y"]) if shape[1] == 1 else ("Relu", [f"z{index}"], [f"a{index}"]))
            )
        )
    write_graph(file, nodes, weights)


def write_forest(file: Path, tree_count: int = 1500, seed: int = 0) -> None:
    """Complete trees of depth 6, with random splits."""
    random = np.random.default_rng(seed)
    trees, ids = (grid.ravel() for grid in np.mgrid[:tree_count, :127])
    leaves = ids >= 63
    node = helper.make_node(
        "TreeEnsembleRegressor",
        ["x"],
        ["y"],
        domain="ai.onnx.ml",
        n_targets=1,
        nodes_treeids=trees.tolist(),
        nodes_nodeids=ids.tolist(),
        nodes_modes=np.where(leaves, "LEAF", "BRANCH_LEQ").tolist(),
        nodes_featureids=random.integers(FEATURE_COUNT, size=len(ids)).tolist(),
        nodes_values=random.random(len(ids)).tolist(),
        nodes_truenodeids=np.where(leaves, 0, 2 * ids + 1).tolist(),
        nodes_falsenodeids=np.where(leaves, 0, 2 * ids + 2).tolist(),
        target_treeids=trees[leaves].tolist(),
        target_nodeids=ids[leaves].tolist(),
        target_ids=[0] * int(leaves.sum()),
        target_weights=random.standard_normal(int(leaves.sum())).tolist(),
    )
    write_graph(file, [node], [])


def write_class(file: Path) -> None:
    file.write_text(Path(python_program.__file__).read_text())


def write_program(file: Path) -> None:
    with zipfile.ZipFile(file, "w") as archive:
        archive.write(python_program.__file__, "server.py")
        archive.writestr("modelpool.json", json.dumps({"protocol_version": 1, "command": ["python3", "server.py"]}))


def create_features(random: np.random.Generator) -> Tensors:
    return {"x": random.random((1, FEATURE_COUNT), np.float32)}


def create_tokens(random: np.random.Generator, min_count: int, max_count: int) -> Tensors:
    ids = random.integers(1000, 30000, (1, random.integers(min_count, max_count + 1)))
    return {"input_ids": ids, "attention_mask": np.ones_like(ids), "token_type_ids": np.zeros_like(ids)}


def create_page(random: np.random.Generator, width: int, height: int) -> Tensors:
    page = Image.new("RGB", (width, height), "white")
    for top in range(8, height - 32, 44):
        text = f"{random.choice(WORDS)} {random.lognormal(3, 1.5):.2f}"
        ImageDraw.Draw(page).text((8, top), text, "black", ImageFont.load_default(28))
    return {"x": (np.asarray(page, np.float32) / 127.5 - 1).transpose(2, 0, 1)[np.newaxis]}


@dataclass(frozen=True)
class Workload:
    """write_model is None for a downloaded model. concurrency is the number of requests in flight at saturation."""

    file_name: str
    write_model: Callable[[Path], None] | None
    create_inputs: Callable[[np.random.Generator], Tensors]
    sample_count: int
    concurrency: int


WORKLOADS = {
    "mlp": Workload("mlp.onnx", write_perceptron, create_features, 1024, 256),
    "trees": Workload("trees.onnx", write_forest, create_features, 1024, 256),
    "python": Workload("python.py", write_class, create_features, 1024, 256),
    "program": Workload("program.zip", write_program, create_features, 1024, 256),
    "minilm": Workload(MINILM, None, lambda random: create_tokens(random, 8, 64), 32, 8),
    "minilm-384": Workload(MINILM, None, lambda random: create_tokens(random, 384, 384), 4, 4),
    "image": Workload(DETECTION, None, lambda random: create_page(random, 224, 224), 8, 8),
    "page": Workload(DETECTION, None, lambda random: create_page(random, 640, 960), 2, 4),
    "line": Workload(RECOGNITION, None, create_receipt_line, 16, 8),
}


def encode_array(array: Any) -> str:
    return base64.b64encode(array.tobytes()).decode()


def prepare_workload(name: str, directory: Path) -> tuple[Path, Path]:
    """Returns the model and its samples, which it writes unless directory has them."""
    workload = WORKLOADS[name]
    model_file, samples_file = directory / workload.file_name, directory / f"{name}.jsonl"
    if not model_file.exists():
        if workload.write_model is None:
            raise SystemExit(f"{model_file} is missing; see the help for its download")
        workload.write_model(model_file)
    if samples_file.exists():
        return model_file, samples_file
    session = onnxruntime.InferenceSession(model_file) if model_file.suffix == ".onnx" else None
    output_name = session.get_outputs()[-1].name if session else "y"
    random, lines = np.random.default_rng(1), []
    for _ in range(workload.sample_count):
        inputs = workload.create_inputs(random)
        if session:
            (expected,) = session.run([output_name], inputs)
        else:
            expected = np.array([python_program.predict_row(inputs["x"][0].tolist())], np.float32)
        sample = {
            "inputs": [
                describe_tensor(key, array) | {"contents": encode_array(array)} for key, array in inputs.items()
            ],
            "output": output_name,
            "expected": encode_array(expected),
            "tolerance": 1e-3 * max(1, float(np.abs(expected).max())),
        }
        lines.append(json.dumps(sample))
    samples_file.write_text("\n".join(lines))
    return model_file, samples_file

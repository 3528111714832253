"""Creates the ONNX models of OnnxRuntimeTest, and compares the pool's outputs with onnxruntime's.

Usage: check_onnx.py create DIRECTORY, or check_onnx.py check DIRECTORY HTTP_ADDRESS GRPC_ADDRESS.
"""

import http.client
import json
import sys
import zipfile
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnx.parser
import onnxruntime
import tritonclient.grpc
import tritonclient.http
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper
from tritonclient.utils import InferenceServerException, np_to_triton_dtype

Tensors = dict[str, NDArray[Any]]
UNSIGNED_TYPES = ["UINT8", "UINT16", "UINT32", "UINT64"]
INPUT_TYPES = ["BOOL", *UNSIGNED_TYPES, "INT8", "INT16", "INT32", "INT64", "FLOAT16", "FLOAT", "DOUBLE", "STRING"]
TEXTS = ["", "reçu 請求書", "\U0001f9fe"]


def save_graph(graph: onnx.GraphProto, directory: Path) -> None:
    opsets = [helper.make_opsetid("", 19), helper.make_opsetid("ai.onnx.ml", 1)]
    model = helper.make_model(graph, ir_version=9, opset_imports=opsets)
    onnx.save(model, directory / f"{graph.name}.onnx")


def describe_matrix(name: str, type_name: str) -> onnx.ValueInfoProto:
    return helper.make_tensor_value_info(name, getattr(TensorProto, type_name), [None, None])


def create_models(directory: Path) -> None:
    nodes = [helper.make_node("Transpose", [name], [f"out_{name}"]) for name in INPUT_TYPES]
    inputs = [describe_matrix(name, name) for name in INPUT_TYPES]
    outputs = [describe_matrix(f"out_{name}", name) for name in INPUT_TYPES]
    # Shows that operators see the highest bit as a value, not as a sign.
    nodes += [helper.make_node("Cast", [name], [f"wide_{name}"], to=TensorProto.DOUBLE) for name in UNSIGNED_TYPES]
    outputs += [describe_matrix(f"wide_{name}", "DOUBLE") for name in UNSIGNED_TYPES]
    # Shows the bytes that operators see, which a mere round trip would not.
    constant = numpy_helper.from_array(np.array([TEXTS], dtype=object), "texts")
    nodes.append(helper.make_node("Equal", ["STRING", "texts"], ["matches"]))
    nodes.append(helper.make_node("Concat", ["STRING", "texts"], ["joined"], axis=0))
    outputs += [describe_matrix("matches", "BOOL"), describe_matrix("joined", "STRING")]
    save_graph(helper.make_graph(nodes, "datatypes", inputs, outputs, [constant]), directory)

    nodes = [helper.make_node("Cast", ["value"], ["wide"], to=TensorProto.FLOAT)]
    nodes.append(helper.make_node("Transpose", ["value"], ["narrow"]))
    outputs = [describe_matrix("wide", "FLOAT"), describe_matrix("narrow", "BFLOAT16")]
    save_graph(helper.make_graph(nodes, "bfloat", [describe_matrix("value", "BFLOAT16")], outputs), directory)

    # ONNX Runtime itself accepts any shape for a scalar input.
    inputs = [
        helper.make_tensor_value_info("scalar", TensorProto.FLOAT, []),
        helper.make_tensor_value_info("any", TensorProto.FLOAT, None),
    ]
    outputs = [helper.make_tensor_value_info("product", TensorProto.FLOAT, None)]
    nodes = [helper.make_node("Mul", ["scalar", "any"], ["product"])]
    save_graph(helper.make_graph(nodes, "ranks", inputs, outputs), directory)

    # Fills a matrix of the requested shape and squares it, which takes memory and time.
    one = numpy_helper.from_array(np.ones(1, np.float32))
    nodes = [
        helper.make_node("ConstantOfShape", ["shape"], ["matrix"], value=one),
        helper.make_node("MatMul", ["matrix", "matrix"], ["square"]),
        helper.make_node("ReduceSum", ["square"], ["sum"]),
    ]
    inputs = [helper.make_tensor_value_info("shape", TensorProto.INT64, [2])]
    save_graph(helper.make_graph(nodes, "greedy", inputs, [describe_matrix("sum", "FLOAT")]), directory)

    create_interface_models(directory)
    create_archive(directory)


def create_archive(directory: Path) -> None:
    """Archives the classifier with external weights, as PyTorch names the files and macOS compresses their directory."""
    model = onnx.load(directory / "classifier.onnx")
    options = {"save_as_external_data": True, "location": "external.onnx.data", "size_threshold": 0}
    onnx.save(model, directory / "external.onnx", **options)
    with zipfile.ZipFile(directory / "external.zip", "w") as archive:
        for name in ["external.onnx", "external.onnx.data"]:
            archive.write(directory / name, f"export/{name}")
        archive.writestr("__MACOSX/._external.onnx", "metadata")


def create_interface_models(directory: Path) -> None:
    """Creates models with unusual inputs, outputs and names."""
    graph = onnx.parser.parse_graph("""interface (float[N] x, float[1] limit, optional(float[N]) bias, string[N] text)
        => (bool[N] above, bool biased, float[N] amount, string[N] lower, float[M] huge)
        <float[1] limit = {0.5}, int64[1] size = {10000000}> {
      above = Greater(x, limit)
      biased = OptionalHasElement(bias)
      amount = Cast<to=1>(text)
      lower = StringNormalizer<case_change_action = "LOWER">(text)
      count = Shape(x)
      length = Mul(count, size)
      huge = ConstantOfShape(length)
    }""")
    save_graph(graph, directory)

    node = helper.make_node("Constant", [], [TEXTS[2]], value_floats=[1.0, 2.0])
    output = helper.make_tensor_value_info(TEXTS[2], TensorProto.FLOAT, [2])
    save_graph(helper.make_graph([node], "constant", [], [output]), directory)

    # As scikit-learn and LightGBM export a classifier by default.
    node = helper.make_node("ZipMap", ["scores"], ["output"], domain="ai.onnx.ml", classlabels_strings=["b", "a", "c"])
    scores = helper.make_map_type_proto(TensorProto.STRING, helper.make_tensor_type_proto(TensorProto.FLOAT, []))
    output = helper.make_value_info("output", helper.make_sequence_type_proto(scores))
    save_graph(helper.make_graph([node], "zipmap", [describe_matrix("scores", "FLOAT")], [output]), directory)


def run_inference(protocol: Any, client: Any, model: str, tensors: Tensors, *output_names: str) -> Any:
    inputs = []
    for name, array in tensors.items():
        inputs.append(protocol.InferInput(name, list(array.shape), np_to_triton_dtype(array.dtype)))
        inputs[-1].set_data_from_numpy(array)
    return client.infer(model, inputs, outputs=[protocol.InferRequestedOutput(name) for name in output_names] or None)


def compare_outputs(protocol: Any, client: Any, directory: Path, model: str, tensors: Tensors) -> None:
    session = onnxruntime.InferenceSession(directory / f"{model}.onnx")
    result = run_inference(protocol, client, model, tensors)
    for output, expected in zip(session.get_outputs(), session.run(None, tensors), strict=True):
        actual = result.as_numpy(output.name)
        assert actual.shape == expected.shape, (output.name, actual, expected)
        # tritonclient gives every empty tensor the type float64.
        assert actual.dtype == expected.dtype or expected.size == 0, (output.name, actual, expected)
        if expected.dtype == object:
            texts = [item.decode() if isinstance(item, bytes) else item for item in actual.flat]
            assert texts == list(expected.flat), (texts, expected)
        elif expected.dtype.kind in "iub":
            np.testing.assert_array_equal(actual, expected)
        else:
            np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-7)


def expect_error(protocol: Any, client: Any, model: str, tensors: Tensors, *fragments: str) -> None:
    try:
        run_inference(protocol, client, model, tensors)
    except InferenceServerException as error:
        message = str(error)
    else:
        raise AssertionError(f"{model} accepted {tensors}")
    assert all(fragment in message for fragment in fragments), message


def create_matrices(row_count: int) -> Tensors:
    values = np.random.default_rng(2).integers(100, size=(row_count, 3))
    tensors = {n: values.astype(helper.tensor_dtype_to_np_dtype(getattr(TensorProto, n))) for n in INPUT_TYPES}
    tensors |= {name: ~tensors[name] for name in UNSIGNED_TYPES}
    tensors["STRING"] = np.array([TEXTS, ["a", "b", "c"]], dtype=object)[:row_count]
    return tensors


def check_bfloat(http_address: str) -> None:
    """Sends raw bytes, because numpy has no bfloat16."""
    values = np.array([1.5, -2.25], np.float32)
    narrow = (values.view(np.uint32) >> 16).astype(np.uint16).tobytes()
    tensor = {"name": "value", "datatype": "BF16", "shape": [1, 2], "parameters": {"binary_data_size": len(narrow)}}
    header = json.dumps({"inputs": [tensor], "parameters": {"binary_data_output": True}}).encode()
    connection = http.client.HTTPConnection(http_address)
    headers = {"Inference-Header-Content-Length": str(len(header))}
    connection.request("POST", "/v2/models/bfloat/infer", header + narrow, headers)
    body = connection.getresponse().read()
    assert body.endswith(values.tobytes() + narrow), body


def check_ranks(protocol: Any, client: Any, directory: Path) -> None:
    scalar = np.array(2, np.float32)
    for shape in [(), (3,), (2, 1, 3)]:
        compare_outputs(protocol, client, directory, "ranks", {"scalar": scalar, "any": np.ones(shape, np.float32)})
    for shape in [(1,), (3,), (1, 1)]:
        tensors = {"scalar": np.ones(shape, np.float32), "any": scalar}
        expect_error(protocol, client, "ranks", tensors, "BAD_REQUEST", "expected FP32 and []")


def check_interfaces(protocol: Any, client: Any) -> None:
    def get_output(name: str, tensors: Tensors, model: str = "interface") -> Any:
        return run_inference(protocol, client, model, tensors, name).as_numpy(name).tolist()

    # The output "huge" exceeds the limit on a reply, so it must not count unless it is requested.
    required = {"x": np.array([0.4, 0.6], np.float32), "text": np.array(["12.5", "1E1"], dtype=object)}
    assert get_output("above", required) == [False, True]
    assert get_output("above", required | {"limit": np.array([0.9], np.float32)}) == [False, False]
    assert get_output("biased", required) is False
    assert get_output("biased", required | {"bias": np.zeros(2, np.float32)}) is True
    assert get_output("amount", required) == [12.5, 10]
    assert get_output("lower", required) == [b"12.5", b"1e1"]
    assert get_output(TEXTS[2], {}, "constant") == [1, 2]
    scores = np.array([[1, 2, 3], [4, 5, 6]], np.float32)
    assert get_output("output", {"scores": scores}, "zipmap") == [[2, 1, 3], [5, 4, 6]]
    expect_error(protocol, client, "interface", required, "TOO_LARGE", "80000000 bytes")
    expect_error(protocol, client, "interface", required | {"text": np.array(["n/a"] * 2, object)}, "BAD_REQUEST")
    expect_error(protocol, client, "interface", {}, "BAD_REQUEST", "input 'x' is missing")


def check_steady_memory(client: Any, directory: Path) -> None:
    """Sends 300 MiB of outputs, in distinct shapes, through a replica with 16 MiB."""
    for index in range(300):
        tensors = {"scalar": np.array(2, np.float32), "any": np.ones((1 << 18) + index, np.float32)}
        assert run_inference(tritonclient.grpc, client, "ranks", tensors).as_numpy("product")[-1] == 2
    texts = create_matrices(2) | {"STRING": np.array([["é" * (2 << 20)] * 3], dtype=object)}
    for _ in range(5):
        compare_outputs(tritonclient.grpc, client, directory, "datatypes", texts)


def check_models(directory: Path, http_address: str, grpc_address: str) -> None:
    check_bfloat(http_address)
    features = np.random.default_rng(3).normal(scale=3, size=(5000, 4)).astype(np.float32)
    for protocol, address in [(tritonclient.http, http_address), (tritonclient.grpc, grpc_address)]:
        client = protocol.InferenceServerClient(address)
        assert "probabilities" in str(client.get_model_metadata("classifier"))
        for batch_size in [1, 7, 5000]:
            compare_outputs(protocol, client, directory, "classifier", {"features": features[:batch_size]})
        compare_outputs(protocol, client, directory, "external", {"features": features[:7]})
        for row_count in [2, 0]:
            compare_outputs(protocol, client, directory, "datatypes", create_matrices(row_count))
        expect_error(protocol, client, "classifier", {"features": features[:, :3]}, "BAD_REQUEST", "[-1, 4]")
        expect_error(protocol, client, "classifier", {"features": features.astype(np.float64)}, "BAD_REQUEST", "FP32")
        expect_error(protocol, client, "greedy", {"shape": np.array([2, 3])}, "BAD_REQUEST", "MatMul")
        binary = create_matrices(2) | {"STRING": np.array([[b"\xff"]], dtype=object)}
        expect_error(protocol, client, "datatypes", binary, "BAD_REQUEST", "UTF-8")
        check_ranks(protocol, client, directory)
        check_interfaces(protocol, client)

    check_steady_memory(client, directory)
    expect_error(protocol, client, "greedy", {"shape": np.array([8000, 8000])}, "MODEL_FAILED", "memory of 16MiB")
    compare_outputs(protocol, client, directory, "greedy", {"shape": np.array([3, 3])})
    compare_outputs(protocol, client, directory, "classifier", {"features": features})
    print("all outputs match")


if __name__ == "__main__":
    if sys.argv[1] == "create":
        create_models(Path(sys.argv[2]))
    else:
        check_models(Path(sys.argv[2]), sys.argv[3], sys.argv[4])

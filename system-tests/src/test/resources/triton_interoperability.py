"""Calls a gateway through unmodified tritonclient. Arguments: http or grpc, HOST:PORT, and the artifact's header."""

import hashlib
import importlib
import queue
import sys

import numpy as np
from tritonclient.utils import InferenceServerException

protocol, address, header = sys.argv[1:]
triton = importlib.import_module(f"tritonclient.{protocol}")
client = triton.InferenceServerClient(address)


def check_inference(model: str, element: bytes, binary: bool = True, **options: object) -> None:
    """Send one element, and check that the result belongs to it."""
    tensor = triton.InferInput("input", [1], "BYTES")
    encoding = {"binary_data": binary} if protocol == "http" else {}
    tensor.set_data_from_numpy(np.array([element], dtype=object), **encoding)
    outputs = [triton.InferRequestedOutput("output", **encoding)]
    output = client.infer(model, [tensor], outputs=outputs, request_id="request-1", **options).as_numpy("output")[0]
    assert (output if binary or protocol == "grpc" else output.encode()).decode() == hashlib.sha256(
        header.encode() + element
    ).hexdigest()


def check_stream(elements: list[bytes]) -> None:
    """Send the elements on one stream, and check that the results belong to them in their order."""
    replies = queue.Queue()
    client.start_stream(lambda result, error: replies.put(error or result))
    for element in elements:
        tensor = triton.InferInput("input", [1], "BYTES")
        tensor.set_data_from_numpy(np.array([element], dtype=object))
        client.async_stream_infer("served", [tensor])
    client.stop_stream()
    for element in elements:
        reply = replies.get_nowait()
        assert not isinstance(reply, Exception), reply
        assert reply.as_numpy("output")[0].decode() == hashlib.sha256(header.encode() + element).hexdigest()


def get_error(model: str) -> str:
    """Return the status and message of the first request that fails."""
    try:
        for _ in range(50):
            check_inference(model, b"receipt")
    except InferenceServerException as error:
        return f"{error.status()} {error.message()}"
    raise AssertionError(f"model {model} refused no request")


assert client.is_server_live() and client.is_server_ready() and client.is_model_ready("served")
assert "modelpool" in str(client.get_server_metadata())
assert "BYTES" in str(client.get_model_metadata("served"))
check_inference("served", bytes(range(256)), timeout=5_000_000, priority=1)
check_inference("served", "reçu".encode(), binary=False)
check_inference("served", bytes(range(256)) * 16384)
compression_option = "request_compression_algorithm" if protocol == "http" else "compression_algorithm"
for algorithm in ("gzip", "deflate"):
    check_inference("served", b"receipt" * 1000, True, **{compression_option: algorithm})
assert "served" in str(client.get_model_repository_index())
assert "inference_count" in str(client.get_inference_statistics("served"))
if protocol == "grpc":
    check_stream([b"first", bytes(range(256)) * 1024, b"last"])
print(get_error("limited"))
print(get_error("absent"))

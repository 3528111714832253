"""The models of deployed.py, and an open-loop load generator that uses tritonclient and checks every answer."""

import asyncio
import hashlib
import io
import json
import random
import re
import threading
import time
import zipfile
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
import onnx
import tritonclient.grpc.aio as triton_grpc
import tritonclient.http.aio as triton_http
from cluster import REPOSITORY, Cluster
from history import Request
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper
from PIL import Image, ImageStat
from tritonclient.utils import InferenceServerException, np_to_triton_dtype
from workload import CLIENT_TIMEOUT_SECONDS, Model

MODELS = {
    "critical": Model("critical", 30, 180, 40, 200, 50, 5, "manual-review"),
    "versioned": Model("standard", 20, 1000, 40, 200, 50, 2),
    "bulk": Model("bulk", 150, 2000, 25, 20, 10, 2),
    "onnx": Model("bulk", 0, 2000, 8, 50, 20, 2),
    "process": Model("bulk", 0, 2000, 8, 50, 20, 2),
}
MEDIAN_PAYLOAD_BYTES = {"critical": 100_000, "versioned": 2_000, "bulk": 400_000}
MAX_PAYLOAD_BYTES = 8_000_000
CANCELLED_FRACTION = 0.15
MATRIX_SIZE, LAYER_COUNT = 512, 41
# The first key names every model, the second only "critical", and the third is revoked during the run.
KEY_WEIGHTS = {"valid": 90, "narrow": 5, "revoked": 5}


@dataclass
class StockRequest(Request):
    """gateway is "proxy" or a gateway's id. The body of a result is its digest, and uses_http2 means gRPC."""

    key: str = ""
    outcome: str = ""

    @property
    def reason(self) -> str:
        return self.outcome


@dataclass
class Case:
    input_name: str
    tensor: NDArray[Any]
    output_name: str
    is_right: Callable[[str, NDArray[Any]], bool]  # Takes the result's digest and output.


def write_artifact(path: Path, model: str, key: int) -> str:
    """Returns the header line of a synthetic artifact. The ONNX model rotates each row by one column per layer."""
    if model == "onnx":
        rotation = numpy_helper.from_array(np.roll(np.eye(MATRIX_SIZE, dtype=np.float32), 1, axis=1), "rotation")
        names = ["input", *(f"layer{index}" for index in range(1, LAYER_COUNT)), "output"]
        layers = [helper.make_node("MatMul", [name, "rotation"], [result]) for name, result in pairwise(names)]
        inputs, outputs = (
            [helper.make_tensor_value_info(name, TensorProto.FLOAT, ["rows", MATRIX_SIZE])]
            for name in ("input", "output")
        )
        graph = helper.make_graph(layers, model, inputs, outputs, [rotation])
        onnx.save(helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)]), path)
        return ""
    if model == "process":
        with zipfile.ZipFile(path, "w") as archive:
            for name in ("modelpool.json", "server.py"):
                archive.write(REPOSITORY / "examples/process" / name, name)
        return ""
    header = json.dumps({"compute_ms": MODELS[model].compute_ms, "compute": "wait", "key": str(key)})
    path.write_bytes(f"{header}\n".encode() + bytes(1 << 20))
    return header


def create_photo(generator: random.Random) -> tuple[bytes, list[float]]:
    """Returns a JPEG of 9 megapixels and its mean color."""
    jpeg = io.BytesIO()
    Image.frombytes("RGB", (4, 4), generator.randbytes(48)).resize((3000, 3000)).save(jpeg, "JPEG")
    return jpeg.getvalue(), list(ImageStat.Stat(Image.open(jpeg)).mean)


@dataclass
class LoadGenerator:
    cluster: Cluster
    proxy_ports: tuple[int, int]  # REST, gRPC; may be replaced while the load runs
    keys: dict[str, str]
    generator: random.Random
    stop: threading.Event = field(default_factory=threading.Event)

    def __post_init__(self) -> None:
        self.photos = [create_photo(self.generator) for _ in range(16)]
        self.random_bytes = self.generator.randbytes(MAX_PAYLOAD_BYTES)

    def create_case(self, request: StockRequest) -> Case:
        if request.model == "onnx":
            shape = (self.generator.randint(1, 300), MATRIX_SIZE)
            matrix = np.random.default_rng(self.generator.getrandbits(32)).random(shape, np.float32)
            expected = np.roll(matrix, LAYER_COUNT, axis=1)
            return Case("input", matrix, "output", lambda _, output: np.array_equal(output, expected))
        if request.model == "process":
            jpeg, color = self.generator.choice(self.photos)
            tensor = np.array([jpeg + request.payload.encode()], object)  # Decoders ignore bytes after the image.
            return Case("image", tensor, "color", lambda _, output: np.allclose(output, color, rtol=1e-6))
        size = int(MEDIAN_PAYLOAD_BYTES[request.model] * self.generator.lognormvariate(0, 1))
        payload = request.payload.encode() + self.random_bytes[:size]

        def is_right(digest: str, output: NDArray[Any]) -> bool:
            header = self.cluster.history.artifacts[digest][1]
            return bool(output.tolist() == [hashlib.sha256(header.encode() + payload).hexdigest().encode()])

        return Case("input", np.array([payload], object), "output", is_right)

    async def send_request(self, request: StockRequest, client: Any) -> None:
        case = self.create_case(request)
        module = triton_grpc if request.uses_http2 else triton_http
        tensor = module.InferInput(case.input_name, case.tensor.shape, np_to_triton_dtype(case.tensor.dtype))
        tensor.set_data_from_numpy(case.tensor)
        headers = {"authorization": f"Bearer {self.keys[request.key]}"}
        is_cancelled = MODELS[request.model].priority == "bulk" and self.generator.random() < CANCELLED_FRACTION
        timeout = self.generator.uniform(0, 0.15) if is_cancelled else CLIENT_TIMEOUT_SECONDS
        request.sent = time.monotonic()
        try:
            call = client.infer(request.model, [tensor], request_id=request.payload, headers=headers)
            result = await asyncio.wait_for(call, timeout)
        except TimeoutError:
            request.outcome = "CANCELLED" if is_cancelled else "NO_REPLY"
        except (InferenceServerException, aiohttp.ClientError, OSError) as error:
            request.body = str(error)
            match = re.match(r"(?:\[\S+\] )?([A-Z_]{8,})\b", request.body)
            request.outcome = match[1] if match else "NO_REPLY"
        else:
            reply = result.get_response()
            reply_id, digest = (
                (reply.id, reply.model_version) if request.uses_http2 else (reply["id"], reply["model_version"])
            )
            request.status, request.body = 200, digest
            is_own = (reply_id, self.cluster.history.artifacts[digest][0]) == (request.payload, request.model)
            is_right = is_own and case.is_right(digest, result.as_numpy(case.output_name))
            request.outcome = "RESULT" if is_right else "WRONG_RESULT"
        request.received = time.monotonic()

    def create_client(self, target: str, uses_grpc: bool) -> Any:
        if target == "proxy":
            address = f"127.0.0.1:{self.proxy_ports[uses_grpc]}"
            return (triton_grpc if uses_grpc else triton_http).InferenceServerClient(address)
        node = self.cluster.nodes[target]
        if uses_grpc:
            ca_file = str(self.cluster.tls_directory / "ca.crt")
            return triton_grpc.InferenceServerClient(node["grpc"], ssl=True, root_certificates=ca_file)
        return triton_http.InferenceServerClient(node["http"], ssl=True, ssl_context=self.cluster.tls_context)

    async def generate_load(self) -> None:
        """Sends Poisson arrivals until stop is set: three quarters through the proxy, and half over gRPC."""
        gateways, requests = self.cluster.list_nodes("gateway"), self.cluster.history.requests
        rates = [model.offered_rate for model in MODELS.values()]
        clients: dict[tuple[str, tuple[int, int], bool, bool], Any] = {}
        scheduled = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            while not self.stop.is_set():
                scheduled += self.generator.expovariate(sum(rates))
                await asyncio.sleep(max(0, scheduled - time.monotonic()))
                model = self.generator.choices(list(MODELS), rates)[0]
                target = "proxy" if self.generator.random() < 0.75 else self.generator.choice(gateways)
                request = StockRequest(model, target, f"request-{len(requests)}", scheduled, 0)
                request.key = self.generator.choices(list(KEY_WEIGHTS), list(KEY_WEIGHTS.values()))[0]
                request.uses_http2 = self.generator.random() < 0.5
                requests.append(request)
                route = (target, self.proxy_ports, request.uses_http2, model == "critical")
                if route not in clients:
                    clients[route] = self.create_client(target, request.uses_http2)
                tasks.create_task(self.send_request(request, clients[route]))
        await asyncio.gather(*(client.close() for client in clients.values()))

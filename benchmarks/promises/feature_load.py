"""The models and the load of features.py. Every model multiplies a matrix of indexes by a factor of its digest."""

import asyncio
import json
import random
import time
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from history import Request
from onnx import TensorProto, helper, numpy_helper
from workload import Connection, exchange_request, record_request

from http2 import Http2Client

# Every model rejects an index of TABLE_SIZE or more, and "python" ends its interpreter at CRASH_INDEX.
TABLE_SIZE = 1000
CRASH_INDEX = 7777
LABEL = "stable"
LABELLED_MODELS = ("labelled", "pinned")
CALLED_MODELS = ("shared-0", "shared-1", "python")
# By model: the arrivals per second, and the largest number of requests in one arrival.
TRAFFIC = {
    "python": (1.5, 8),
    "batched": (1.5, 8),
    "pipeline": (2, 2),
    "versioned": (4, 1),
    "limited": (30, 1),
    **dict.fromkeys(LABELLED_MODELS, (8, 1)),
    **{f"shared-{index}": (3 / (index + 1), 3) for index in range(8)},
}

PYTHON_SOURCE = f"""
import os, time
import numpy as np

class Model:
    def predict(self, inputs, context):
        x = inputs["x"]
        if (x == {CRASH_INDEX}).any():
            os._exit(1)
        if (x >= {TABLE_SIZE}).any():
            raise ValueError("an index is out of range")
        time.sleep(0.03)
        return {{"y": x * FACTOR, "tenant": [context.tenant] * len(x), "row_count": [len(x)] * len(x)}}
"""
PIPELINE_SOURCE = """
class Model:
    def predict(self, inputs, context):
        first, second = context.infer_all([("shared-0", inputs), ("shared-1", inputs)])
        third = context.infer("python", inputs)
        return {"y": first["y"] + second["y"] + third["y"], "tenant": third["tenant"]}
"""


def write_onnx_model(path: Path, factor: int, defect: str = "") -> None:
    """defect is empty, "rejecting" (every input), "incompatible" (another output name) or "unloadable"."""
    table = np.array([factor]) if defect == "rejecting" else np.arange(TABLE_SIZE) * factor
    names = ("x", "z" if defect == "incompatible" else "y")
    node = helper.make_node("Unknown" if defect == "unloadable" else "Gather", ["table", "x"], [names[1]])
    inputs, outputs = ([helper.make_tensor_value_info(name, TensorProto.INT64, ["rows", 2])] for name in names)
    graph = helper.make_graph([node], "model", inputs, outputs, [numpy_helper.from_array(table, "table")])
    onnx.save(helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)]), path)


@dataclass
class FeatureRequest(Request):
    tenant: str = ""
    version: str = ""
    indexes: list[int] = field(default_factory=list)

    @property
    def path(self) -> str:
        return f"/v2/models/{self.model}{f'/versions/{self.version}' if self.version else ''}/infer"

    def build_headers(self) -> dict[str, str]:
        return {"modelpool-tenant": self.tenant}

    def build_body(self) -> str:
        tensor = {"name": "x", "datatype": "INT64", "shape": [len(self.indexes) // 2, 2], "data": self.indexes}
        return json.dumps({"id": self.payload, "inputs": [tensor]})


def draw_request_fields(request: FeatureRequest, generator: random.Random, tenant_suffix: str) -> None:
    request.indexes = [generator.randrange(1, TABLE_SIZE) for _ in range(2 * generator.randint(1, 3))]
    request.tenant = generator.choices(["large", "medium", "small"], [16, 3, 1])[0] + tenant_suffix
    request.uses_http2 = generator.random() < 0.5
    if request.model in LABELLED_MODELS:
        request.version = generator.choice(["", LABEL])
    elif request.model not in ("limited", "versioned") and generator.random() < 0.04:
        request.indexes[-1] = CRASH_INDEX if request.model == "python" and generator.random() < 0.1 else TABLE_SIZE
    elif request.model.startswith("shared") and generator.random() < 0.3:
        request.tenant = "trial"


async def generate_load(
    gateways: dict[str, dict[str, Any]], seed: int, exact_usage: Event, stop: Event
) -> list[FeatureRequest]:
    """Sends Poisson arrivals until stop is set. While exact_usage is set, the tenants' names end with "-exact"."""
    generator = random.Random(seed)
    idle_connections: dict[str, list[Connection]] = {gateway: [] for gateway in gateways}
    http2_clients = {gateway: Http2Client(entry["grpc"]) for gateway, entry in gateways.items()}
    rates = [rate for rate, _ in TRAFFIC.values()]
    requests: list[FeatureRequest] = []
    scheduled = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        while not stop.is_set():
            scheduled += generator.expovariate(sum(rates))
            await asyncio.sleep(max(0, scheduled - time.monotonic()))
            model = generator.choices(list(TRAFFIC), rates)[0]
            for _ in range(generator.randint(1, TRAFFIC[model][1])):
                gateway = generator.choice([*gateways, next(iter(gateways))])
                request = FeatureRequest(model, gateway, f"{seed}-{len(requests)}", scheduled, time.monotonic())
                draw_request_fields(request, generator, "-exact" if exact_usage.is_set() else "")
                requests.append(request)
                exchange = (
                    http2_clients[gateway].exchange_request(request)
                    if request.uses_http2
                    else exchange_request(request, gateways[gateway]["http"], idle_connections[gateway])
                )
                tasks.create_task(record_request(request, exchange))
    return requests

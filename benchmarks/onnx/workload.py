"""Requests for PP-OCRv4 recognition and MiniLM, and an open-loop gRPC client that checks every result."""

import asyncio
import collections
import gc
import math
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import onnxruntime
from numpy.typing import NDArray
from PIL import Image, ImageDraw, ImageFont
from tritonclient.grpc import service_pb2
from tritonclient.utils import np_to_triton_dtype

IMAGE_HEIGHT = 48
WORDS = ("TOTAL", "VAT", "Coffee", "Invoice", "Taxi", "Hotel", "Qty", "EUR", "Card", "Lunch", "Paper", "Net")
Tensors = dict[str, NDArray[Any]]


def create_receipt_line(random: np.random.Generator) -> Tensors:
    """Returns an image of one to four words and a price, about 130 to 500 pixels wide."""
    text = " ".join([*random.choice(WORDS, min(4, random.geometric(0.5))), f"{random.lognormal(3, 1.5):.2f}"])
    font = ImageFont.load_default(32)
    image = Image.new("RGB", (int(font.getlength(text)) + 16, IMAGE_HEIGHT), "white")
    ImageDraw.Draw(image).text((8, 4), text, "black", font)
    return {"x": (np.asarray(image, np.float32) / 127.5 - 1).transpose(2, 0, 1)[np.newaxis]}


def create_sentence(random: np.random.Generator) -> Tensors:
    """Returns 8 to 128 random tokens, with a median of 28."""
    token_ids = random.integers(1000, 30000, (1, int(np.clip(random.lognormal(math.log(28), 0.6), 8, 128))))
    return {"input_ids": token_ids, "attention_mask": np.ones_like(token_ids), "token_type_ids": token_ids * 0}


def describe_tensor(name: str, array: NDArray[Any]) -> dict[str, Any]:
    return {"name": name, "datatype": np_to_triton_dtype(array.dtype), "shape": array.shape}


@dataclass(frozen=True)
class Sample:
    request: bytes
    expected_outputs: Tensors

    def is_correct(self, response: Any) -> bool:
        contents = zip(response.outputs, response.raw_output_contents, strict=True)
        outputs = {output.name: np.frombuffer(data, np.float32).reshape(output.shape) for output, data in contents}
        return outputs.keys() == self.expected_outputs.keys() and all(
            outputs[name].shape == expected.shape and np.allclose(outputs[name], expected, rtol=1e-3, atol=1e-4)
            for name, expected in self.expected_outputs.items()
        )


def create_samples(model_name: str, model_file: Path, inputs: list[Tensors]) -> list[Sample]:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(model_file, options)
    output_names = [output.name for output in session.get_outputs()]
    samples = []
    for tensors in inputs:
        request = service_pb2.ModelInferRequest(
            model_name=model_name,
            inputs=[describe_tensor(name, array) for name, array in tensors.items()],
            raw_input_contents=[array.tobytes() for array in tensors.values()],
        )
        expected_outputs = dict(zip(output_names, session.run(None, tensors), strict=True))
        samples.append(Sample(request.SerializeToString(), expected_outputs))
    return samples


@dataclass(frozen=True)
class Endpoint:
    address: str
    authority: bytes
    key: str


@dataclass(frozen=True)
class Traffic:
    """Poisson arrivals. Equal seeds give equal send times and inputs. start_time is a value of time.monotonic()."""

    rate: float
    start_time: float
    duration_seconds: float
    seed: int


@dataclass
class Recording:
    """Times in milliseconds, by name, and counts of outcomes. A request without a result has an infinite latency."""

    times: dict[str, list[float]] = field(default_factory=lambda: collections.defaultdict(list))
    outcomes: collections.Counter[str] = field(default_factory=collections.Counter)

    def get_percentile(self, name: str, percent: float) -> float:
        return float(np.percentile(self.times[name] or [math.nan], percent, method="higher"))


async def send_traffic(endpoint: Endpoint, samples: list[Sample], traffic: Traffic) -> Recording:
    recording = Recording()
    # For each sample, its distinct results. They are checked afterwards, which delays no request.
    responses: dict[int, list[Any]] = collections.defaultdict(list)

    async def send_request(infer: Any, sample_index: int, send_time: float) -> None:
        recording.times["lag"].append(1000 * (time.monotonic() - send_time))
        metadata = [("authorization", f"Bearer {endpoint.key}")]
        try:
            data = await infer(samples[sample_index].request, metadata=metadata, timeout=30)
        except grpc.aio.AioRpcError as error:
            recording.times["latency"].append(math.inf)
            recording.outcomes[error.trailing_metadata().get("modelpool-reason") or "lost"] += 1
            return
        recording.times["latency"].append(1000 * (time.monotonic() - send_time))
        recording.outcomes["result"] += 1
        response = service_pb2.ModelInferResponse.FromString(data)
        for name in ("gateway", "queue", "model"):
            recording.times[name].append(response.parameters[f"{name}_us"].int64_param / 1000)
        response.ClearField("parameters")
        if response not in responses[sample_index]:
            responses[sample_index].append(response)

    random = np.random.default_rng(traffic.seed)
    credentials = grpc.ssl_channel_credentials(endpoint.authority)
    async with grpc.aio.secure_channel(endpoint.address, credentials) as channel, asyncio.TaskGroup() as tasks:
        await channel.channel_ready()
        infer = channel.unary_unary("/inference.GRPCInferenceService/ModelInfer")
        send_time = traffic.start_time
        while (send_time := send_time + random.exponential(1 / traffic.rate)) < (
            traffic.start_time + traffic.duration_seconds
        ):
            await asyncio.sleep(send_time - time.monotonic())
            tasks.create_task(send_request(infer, int(random.integers(len(samples))), send_time))
    for sample_index, distinct_responses in responses.items():
        recording.outcomes["wrong"] += sum(not samples[sample_index].is_correct(each) for each in distinct_responses)
    return recording


class Client:
    """The state of a client process."""

    samples: list[Sample]

    @classmethod
    def load_samples(cls, model_name: str, model_file: Path, inputs: list[Tensors]) -> None:
        cls.samples = create_samples(model_name, model_file, inputs)
        gc.freeze()

    @classmethod
    def record_traffic(cls, endpoint: Endpoint, traffic: Traffic) -> Recording:
        return asyncio.run(send_traffic(endpoint, cls.samples, traffic))

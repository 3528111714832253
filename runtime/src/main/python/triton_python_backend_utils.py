"""The module that Triton's Python models import, for tensors on the CPU. Its public names are Triton's."""

from __future__ import annotations

import asyncio
import json
import sys
import threading
import time
from collections.abc import Iterable, Mapping
from typing import Any, NoReturn, cast

import numpy as np

from modelpool import InferenceError
from modelpool.context import Context
from modelpool.tensors import LENGTH, Array, encode_strings, get_datatype, get_dtype
from modelpool.triton_config import convert_type_name

REQUEST_ID_KEY = "modelpool_request_id"
TRITONSERVER_MEMORY_GPU, TRITONSERVER_MEMORY_CPU = 0, 1
TRITONSERVER_REQUEST_FLAG_SEQUENCE_START, TRITONSERVER_REQUEST_FLAG_SEQUENCE_END = 1, 2
TRITONSERVER_REQUEST_RELEASE_ALL, TRITONSERVER_REQUEST_RELEASE_RESCHEDULE = 1, 2
TRITONSERVER_RESPONSE_COMPLETE_FINAL = 1

# In the order of Triton's codes.
DATATYPES = ["INVALID", "BOOL", "UINT8", "UINT16", "UINT32", "UINT64", "INT8", "INT16", "INT32", "INT64"]
DATATYPES += ["FP16", "FP32", "FP64", "BYTES", "BF16"]

model_directory = ""

# Those of the running request.
calls = cast("Calls", None)


class TritonModelException(Exception):
    def message(self) -> str:
        return str(self)


class TritonError:
    UNKNOWN, INTERNAL, NOT_FOUND, INVALID_ARG, UNAVAILABLE, UNSUPPORTED, ALREADY_EXISTS, CANCELLED = range(8)

    def __init__(self, message: Any, code: int = INTERNAL) -> None:
        self._message = str(message)
        self._code = code

    def message(self) -> str:
        return self._message

    def code(self) -> int:
        return self._code


class PreferredMemory:
    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        """Every tensor is in the CPU's memory."""


class Logger:
    INFO, WARNING, ERROR, VERBOSE = range(4)

    @staticmethod
    def log(message: str, level: int = INFO) -> None:
        if level != Logger.VERBOSE:
            print(message, file=sys.stderr)

    @staticmethod
    def log_verbose(message: str) -> None:
        """Triton drops these by default too."""

    log_info = log_warn = log_error = log


class Metric:
    """Its value belongs to one instance, and the pool does not export it."""

    def __init__(self) -> None:
        self._value = 0.0

    def increment(self, value: float) -> None:
        self._value += value

    def set(self, value: float) -> None:
        self._value = float(value)

    def observe(self, value: float) -> None:
        """Triton gives a model no way to read a histogram."""

    def value(self) -> float:
        return self._value


class MetricFamily:
    COUNTER, GAUGE, HISTOGRAM = range(3)

    def __init__(self, name: str, description: str, kind: int) -> None:
        self._metrics_by_labels: dict[frozenset[tuple[str, str]], Metric] = {}

    def Metric(self, labels: Mapping[str, str] | None = None, buckets: Iterable[float] | None = None) -> Metric:
        return self._metrics_by_labels.setdefault(frozenset((labels or {}).items()), Metric())


class ModelConfig:
    """The argument of `auto_complete_config`. A setting that contradicts config.pbtxt raises ValueError."""

    def __init__(self, model_config: str) -> None:
        self._model_config: dict[str, Any] = json.loads(model_config)

    def as_dict(self) -> dict[str, Any]:
        return self._model_config

    def set_max_batch_size(self, max_batch_size: int) -> None:
        configured = self._model_config["max_batch_size"]
        if configured > max_batch_size:
            raise ValueError(
                f"auto_complete_config sets max_batch_size {max_batch_size}; config.pbtxt has {configured}"
            )
        self._model_config["max_batch_size"] = max_batch_size

    def set_dynamic_batching(self) -> None:
        self._model_config.setdefault("dynamic_batching", {})

    def set_model_transaction_policy(self, transaction_policy_dict: Mapping[str, bool]) -> None:
        self._model_config.setdefault("model_transaction_policy", {}).update(transaction_policy_dict)

    def add_input(self, input: Mapping[str, Any]) -> None:
        self._add_tensor("input", input, {"optional"})

    def add_output(self, output: Mapping[str, Any]) -> None:
        self._add_tensor("output", output, set())

    def _add_tensor(self, key: str, tensor: Mapping[str, Any], optional_keys: set[str]) -> None:
        if set(tensor) - optional_keys != {"name", "data_type", "dims"}:
            raise ValueError(f"add_{key} has got the keys {list(tensor)}; expected name, data_type and dims")
        configured = next((entry for entry in self._model_config[key] if entry["name"] == tensor["name"]), None)
        if configured is None:
            self._model_config[key].append(dict(tensor))
            return
        for field, value in tensor.items():
            if configured.get(field, value) not in (value, "TYPE_INVALID", []):
                raise ValueError(
                    f"auto_complete_config gives {key} '{tensor['name']}' the {field} {value};"
                    f" config.pbtxt has {configured[field]}"
                )
        configured.update(tensor)


class Tensor:
    def __init__(self, name: str, array: Array) -> None:
        self._name = name
        self._array = array

    @staticmethod
    def from_dlpack(name: str, source: Any) -> Tensor:
        if not hasattr(source, "__dlpack__"):
            # NumPy takes no bare capsule, and it is PyTorch that makes one.
            from torch.utils.dlpack import from_dlpack

            source = from_dlpack(source)
        return Tensor(name, np.from_dlpack(source))

    def name(self) -> str:
        return self._name

    def as_numpy(self) -> Array:
        return self._array

    def shape(self) -> list[int]:
        return list(self._array.shape)

    def triton_dtype(self) -> int:
        return numpy_to_triton_type(self._array.dtype)

    def is_cpu(self) -> bool:
        return True

    def to_dlpack(self) -> Any:
        return self._array.__dlpack__()

    def __dlpack__(self, **keywords: Any) -> Any:
        return self._array.__dlpack__(**keywords)

    def __dlpack_device__(self) -> Any:
        return self._array.__dlpack_device__()


def convert_elements(array: Array) -> Array:
    """Triton sends each element of an object array that is not `bytes` as its text."""
    if not array.dtype.hasobject:
        return array
    elements = [element if isinstance(element, bytes) else str(element).encode() for element in array.flat]
    return np.array(elements, object).reshape(array.shape)


def convert_tensors(tensors: Iterable[Tensor]) -> dict[str, Array]:
    return {tensor.name(): convert_elements(np.asarray(tensor.as_numpy())) for tensor in tensors}


def format_parameters(parameters: Mapping[str, Any] | str | None) -> str:
    return parameters if isinstance(parameters, str) and parameters else json.dumps(parameters or {})


class InferenceResponse:
    def __init__(
        self,
        output_tensors: Iterable[Tensor] = (),
        error: TritonError | str | None = None,
        parameters: Mapping[str, Any] | str | None = None,
    ) -> None:
        self._outputs = list(output_tensors)
        self._error = TritonError(error) if isinstance(error, str) else error

        # None for the response of a call.
        self.parameters_text: str | None = format_parameters(parameters)

    def output_tensors(self) -> list[Tensor]:
        return self._outputs

    def has_error(self) -> bool:
        return self._error is not None

    def error(self) -> TritonError | None:
        return self._error

    def parameters(self) -> str:
        if self.parameters_text is None:
            refuse_feature("parameters() of the response of another model")
        return self.parameters_text


class InferenceResponseSender:
    """The other way to give a request its one response."""

    def __init__(self) -> None:
        self._responses: list[InferenceResponse | None] = []
        self._sent = threading.Event()

    def send(self, response: InferenceResponse | None = None, flags: int = 0) -> None:
        if self._responses or response is None or flags != TRITONSERVER_RESPONSE_COMPLETE_FINAL:
            refuse_feature("sending anything but one response with TRITONSERVER_RESPONSE_COMPLETE_FINAL")
        self._responses.append(response)
        self._sent.set()

    def is_cancelled(self) -> bool:
        return time.monotonic() > calls.context.deadline

    def wait_for_response(self, deadline: float) -> InferenceResponse | None:
        timeout = min(deadline - time.monotonic(), threading.TIMEOUT_MAX)
        return self._responses[0] if self._sent.wait(max(timeout, 0)) else None


class InferenceTrace:
    def get_context(self) -> None:
        """The pool passes no trace to a model."""


class InferenceRequest:
    def __init__(
        self,
        request_id: str = "",
        correlation_id: int | str = 0,
        inputs: Iterable[Tensor] = (),
        requested_output_names: Iterable[str] = (),
        model_name: str = "",
        model_version: int = -1,
        flags: int = 0,
        timeout: int = 0,
        preferred_memory: PreferredMemory | None = None,
        trace: InferenceTrace | None = None,
        parameters: Mapping[str, Any] | str | None = None,
    ) -> None:
        """`correlation_id`, `flags` and `timeout` matter only to Triton's schedulers, so a call does not carry them."""
        self._request_id = request_id
        self._correlation_id = correlation_id
        self._inputs = list(inputs)
        self._output_names = set(requested_output_names)
        self._model_name = model_name
        self._model_version = model_version
        self._flags = flags
        self._timeout = timeout
        self._parameters = format_parameters(parameters)
        self.response_sender: InferenceResponseSender | None = None

    def inputs(self) -> list[Tensor]:
        return self._inputs

    def requested_output_names(self) -> set[str]:
        return set(self._output_names)

    def request_id(self) -> str:
        return self._request_id

    def correlation_id(self) -> int | str:
        return self._correlation_id

    def flags(self) -> int:
        return self._flags

    def set_flags(self, flags: int) -> None:
        self._flags = flags

    def set_release_flags(self, flags: int) -> None:
        if flags != TRITONSERVER_REQUEST_RELEASE_ALL:
            refuse_feature("rescheduling a request")

    def timeout(self) -> int:
        return self._timeout

    def trace(self) -> InferenceTrace:
        return InferenceTrace()

    def get_response_sender(self) -> InferenceResponseSender:
        self.response_sender = self.response_sender or InferenceResponseSender()
        return self.response_sender

    def parameters(self) -> str:
        return self._parameters

    def is_cancelled(self) -> bool:
        return time.monotonic() > calls.context.deadline

    def exec(self, decoupled: bool = False) -> Any:
        if calls is None:
            refuse_feature("calling another model outside execute")
        response = calls.run_requests([self])[0]
        return iter([response]) if decoupled else response

    def async_exec(self, decoupled: bool = False) -> asyncio.Future[InferenceResponse]:
        if decoupled:
            refuse_feature("async_exec with decoupled=True")
        return calls.queue_request(self)

    def create_call(self) -> tuple[Any, ...]:
        parameters = json.loads(self._parameters)
        if self._request_id:
            parameters[REQUEST_ID_KEY] = self._request_id
        return self._model_name, convert_tensors(self._inputs), format_version(self._model_version), parameters

    def create_response(self, outputs: Mapping[str, Array]) -> InferenceResponse:
        missing_names = sorted(self._output_names - set(outputs))
        if missing_names:
            message = f"model '{self._model_name}' has returned no outputs {missing_names}"
            return InferenceResponse(error=TritonError(message))
        names = [name for name in outputs if name in self._output_names or not self._output_names]
        response = InferenceResponse(Tensor(name, outputs[name]) for name in names)
        response.parameters_text = None
        return response


class Calls:
    """The calls that one request makes to other models."""

    def __init__(self, context: Context) -> None:
        self.context = context
        self.failure: InferenceError | None = None
        self.queue: list[tuple[InferenceRequest, asyncio.Future[InferenceResponse]]] = []

    def run_requests(self, requests: list[InferenceRequest]) -> list[InferenceResponse]:
        responses = []
        results = self.context.infer_all([request.create_call() for request in requests], return_exceptions=True)
        for request, result in zip(requests, results):
            if isinstance(result, InferenceError):
                self.failure = result
                responses.append(InferenceResponse(error=TritonError(result)))
            else:
                responses.append(request.create_response(result))
        return responses

    def queue_request(self, request: InferenceRequest) -> asyncio.Future[InferenceResponse]:
        """The requests that are queued before the model next awaits run at once."""
        loop = asyncio.get_running_loop()
        if not self.queue:
            loop.call_soon(self.run_queue)
        self.queue.append((request, loop.create_future()))
        return self.queue[-1][1]

    def run_queue(self) -> None:
        queue, self.queue = self.queue, []
        try:
            for (_, future), response in zip(queue, self.run_requests([request for request, _ in queue])):
                future.set_result(response)
        except BaseException as error:
            for _, future in queue:
                if not future.done():
                    future.set_exception(error)


def format_version(version: int | str) -> str:
    return "" if int(version) < 0 else str(version)


def refuse_feature(description: str) -> NoReturn:
    raise TritonModelException(f"{description} is not supported")


def load_model(model_name: str, config: str = "", files: Any = None) -> None:
    refuse_feature("load_model")


def unload_model(model_name: str, unload_dependents: bool = False) -> None:
    refuse_feature("unload_model")


def is_model_ready(model_name: str, model_version: str = "") -> bool:
    refuse_feature("is_model_ready")


def get_model_dir() -> str:
    return model_directory


def get_input_tensor_by_name(request: InferenceRequest, name: str) -> Tensor | None:
    return next((tensor for tensor in request.inputs() if tensor.name() == name), None)


def get_output_tensor_by_name(response: InferenceResponse, name: str) -> Tensor | None:
    return next((tensor for tensor in response.output_tensors() if tensor.name() == name), None)


def get_input_config_by_name(configuration: Mapping[str, Any], name: str) -> Any:
    return next((entry for entry in configuration.get("input", []) if entry["name"] == name), None)


def get_output_config_by_name(configuration: Mapping[str, Any], name: str) -> Any:
    return next((entry for entry in configuration.get("output", []) if entry["name"] == name), None)


def using_decoupled_model_transaction_policy(configuration: Mapping[str, Any]) -> bool:
    return bool(configuration.get("model_transaction_policy", {}).get("decoupled"))


def triton_string_to_numpy(type_name: str) -> Any:
    return get_dtype(convert_type_name(type_name)).type


def triton_to_numpy_type(data_type: int) -> Any:
    return get_dtype(DATATYPES[data_type]).type


def numpy_to_triton_type(data_type: Any) -> int:
    return DATATYPES.index(get_datatype(np.dtype(data_type)))


def serialize_byte_tensor(input_tensor: Array) -> bytes:
    return encode_strings("input_tensor", convert_elements(input_tensor))


def deserialize_bytes_tensor(encoded_tensor: bytes) -> Array:
    elements, offset = [], 0
    while offset < len(encoded_tensor):
        start = offset + LENGTH.size
        offset = start + LENGTH.unpack_from(encoded_tensor, offset)[0]
        elements.append(bytes(encoded_tensor[start:offset]))
    return np.array(elements, object)

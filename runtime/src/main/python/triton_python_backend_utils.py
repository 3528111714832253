"""The module that Triton's Python models import, for tensors on the CPU. Its public names are Triton's."""

from __future__ import annotations

import asyncio
import json
import sys
import time
from collections.abc import Iterable, Mapping
from typing import Any, cast

import numpy as np

from modelpool import InferenceError
from modelpool.context import Context
from modelpool.tensors import Array, get_dtype

REQUEST_ID_KEY = "modelpool_request_id"
TRITONSERVER_MEMORY_CPU, TRITONSERVER_MEMORY_GPU = 0, 2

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
    @staticmethod
    def log(message: str, level: Any = None) -> None:
        print(message, file=sys.stderr)

    @staticmethod
    def log_verbose(message: str) -> None:
        """Triton drops these by default too."""

    log_info = log_warn = log_error = log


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

    def is_cpu(self) -> bool:
        return True

    def to_dlpack(self) -> Any:
        return self._array.__dlpack__()

    def __dlpack__(self, **keywords: Any) -> Any:
        return self._array.__dlpack__(**keywords)

    def __dlpack_device__(self) -> Any:
        return self._array.__dlpack_device__()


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
        self._parameters = format_parameters(parameters)

    def output_tensors(self) -> list[Tensor]:
        return self._outputs

    def has_error(self) -> bool:
        return self._error is not None

    def error(self) -> TritonError | None:
        return self._error

    def parameters(self) -> str:
        return self._parameters


class InferenceRequest:
    def __init__(
        self,
        *,
        inputs: Iterable[Tensor],
        requested_output_names: Iterable[str] = (),
        model_name: str = "",
        model_version: int = -1,
        request_id: str = "",
        parameters: Mapping[str, Any] | str | None = None,
        **unused: Any,
    ) -> None:
        self._inputs = list(inputs)
        self._output_names = list(requested_output_names)
        self._model_name = model_name
        self._model_version = model_version
        self._request_id = request_id
        self._parameters = format_parameters(parameters)

    def inputs(self) -> list[Tensor]:
        return self._inputs

    def requested_output_names(self) -> list[str]:
        return self._output_names

    def request_id(self) -> str:
        return self._request_id

    def correlation_id(self) -> int:
        return 0

    def flags(self) -> int:
        return 0

    def trace(self) -> None:
        return None

    def parameters(self) -> str:
        return self._parameters

    def is_cancelled(self) -> bool:
        return time.monotonic() > calls.context.deadline

    def exec(self, decoupled: bool = False) -> Any:
        response = calls.run_requests([self])[0]
        return iter([response]) if decoupled else response

    def async_exec(self, decoupled: bool = False) -> asyncio.Future[InferenceResponse]:
        if decoupled:
            raise TritonModelException("async_exec with decoupled=True is not supported")
        return calls.queue_request(self)

    def create_call(self) -> tuple[Any, ...]:
        inputs = {tensor.name(): tensor.as_numpy() for tensor in self._inputs}
        return self._model_name, inputs, format_version(self._model_version), json.loads(self._parameters)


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
                names = request.requested_output_names() or list(result)
                responses.append(InferenceResponse(Tensor(name, result[name]) for name in names if name in result))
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


def get_forwarded_parameters(context: Context) -> dict[str, Any]:
    return {key: value for key, value in context.parameters.items() if key != REQUEST_ID_KEY}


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
    return get_dtype("BYTES" if type_name == "TYPE_STRING" else type_name.removeprefix("TYPE_")).type

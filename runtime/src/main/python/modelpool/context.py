"""The connection to the replica, and the context of one request. The Java class PythonInterpreter defines the frames."""

from __future__ import annotations

import functools
import json
import os
import queue
import socket
import struct
import threading
import traceback
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple, Union

import numpy as np

from modelpool import InferenceError
from modelpool.tensors import Part, Tensors, decode_tensors, encode_tensors

READY, REQUEST, RESULT, INVALID_INPUT, FAILED, OUT_OF_MEMORY, DEPENDENCY_FAILED, CALLS, SEQUENCE = range(9)
HEADER = struct.Struct("<IIQqQ")
BUFFER_BYTES = 128 << 10

EncodedCall = tuple[dict[str, Any], list[Part]]
CallOutcome = Union[Tensors, Exception]  # noqa: UP007 (Python 3.9)


class Frame(NamedTuple):
    kind: int
    text: bytes
    payload: memoryview
    deadline_nanos: int
    request_number: int


def convert_json_value(value: Any) -> Any:
    if isinstance(value, (np.generic, np.ndarray)):
        return value.tolist()
    raise TypeError(f"a parameter is of type {type(value).__name__}; expected a JSON value")


def encode_json(value: Any) -> bytes:
    try:
        return json.dumps(value, default=convert_json_value, allow_nan=False).encode()
    except ValueError as error:
        raise TypeError("a parameter is NaN, infinite or circular, which JSON cannot carry") from error


def encode_response_parameters(parameters: Mapping[str, Any]) -> bytes:
    """NaN and infinities become strings, as in a program's response."""
    return encode_json(json.loads(json.dumps(parameters, default=convert_json_value), parse_constant=str))


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self.pid = os.getpid()
        self.buffer = memoryview(bytearray(BUFFER_BYTES))
        self.start = self.end = 0
        self.has_called = False

        # A model may call others from threads of its own, but only during the request that `context` belongs to.
        self.lock = threading.Lock()
        self.context: Context | None = None

    def send_frame(self, request_number: int, kind: int, text: bytes = b"", parts: Sequence[Part] = ()) -> None:
        payload_bytes = sum(map(len, parts))
        header = HEADER.pack(kind, len(text), payload_bytes, 0, request_number)
        if payload_bytes <= BUFFER_BYTES:
            self.connection.sendall(b"".join((header, text, *parts)))
        else:
            for part in (header + text, *parts):
                self.connection.sendall(part)

    def receive_frame(self) -> Frame:
        """The payload is valid until the next call. After an exception, the channel must not be used again."""
        if self.start == self.end:
            self.start = 0
            self.end = self.connection.recv_into(self.buffer)
        kind, text_bytes, payload_bytes, deadline_nanos, request_number = HEADER.unpack(self.read_bytes(HEADER.size))
        body = self.read_bytes(text_bytes + payload_bytes)
        return Frame(kind, body[:text_bytes].tobytes(), body[text_bytes:], deadline_nanos, request_number)

    def read_bytes(self, byte_count: int) -> memoryview:
        start = self.start
        if start + byte_count <= self.end:
            self.start += byte_count
            return self.buffer[start : self.start]
        target = np.empty(byte_count, np.uint8).data
        offset = self.end - start
        target[:offset] = self.buffer[start : self.end]
        self.start = self.end
        while offset < byte_count:
            received_bytes = self.connection.recv_into(target[offset:], 0, socket.MSG_WAITALL)
            if received_bytes == 0:
                raise EOFError("the replica has closed the connection")
            offset += received_bytes
        return target

    def receive_call_outcome(self, request_number: int, model: str) -> CallOutcome:
        frame = self.receive_frame()
        if frame.request_number != request_number or frame.kind not in (RESULT, FAILED):
            raise RuntimeError(
                f"request {request_number} has received a frame of kind {frame.kind} for request {frame.request_number}"
            )
        if frame.kind == FAILED:
            return InferenceError(model, frame.text.decode())
        try:
            return decode_tensors(frame.payload)
        except ValueError as error:
            return RuntimeError(f"the result of a call cannot be read: {error}")
        except MemoryError as error:
            return error


class Context:
    """The second argument of `predict`."""

    def __init__(self, channel: Channel, request: Frame) -> None:
        self._channel = channel
        self._text = request.text
        self._request_number = request.request_number
        self.deadline = request.deadline_nanos / 1e9
        self.response_parameters: dict[str, Any] = {}

    @functools.cached_property
    def _fields(self) -> dict[str, Any]:
        return dict(json.loads(self._text))

    @property
    def tenant(self) -> str:
        return str(self._fields["tenant"])

    @functools.cached_property
    def parameters(self) -> dict[str, Any]:
        return dict(self._fields.get("parameters", {}))

    @property
    def output_names(self) -> list[str]:
        """The outputs that the request names; empty for all."""
        return list(self._fields.get("outputs", []))

    def infer(
        self, model: str, inputs: Mapping[str, Any], version: str = "", parameters: Mapping[str, Any] | None = None
    ) -> Tensors:
        """Calls another model of the pool, and returns its outputs or raises InferenceError."""
        outputs: Tensors = self.infer_all([(model, inputs, version, parameters)])[0]
        return outputs

    def infer_all(self, calls: Iterable[Sequence[Any]], return_exceptions: bool = False) -> list[Any]:
        """Makes `calls` at once, each a tuple of the arguments of `infer`, and returns their outputs in the same order.

        It waits for all of them. With `return_exceptions`, a failed call's InferenceError is returned instead of raised.
        """
        encoded_calls = [encode_call(*call) for call in calls]
        if not encoded_calls:
            return []
        if os.getpid() != self._channel.pid:
            raise RuntimeError("a process that the model has forked cannot call other models")
        text = encode_json([header for header, _ in encoded_calls])
        replies: queue.SimpleQueue[list[CallOutcome] | None] = queue.SimpleQueue()
        # A signal handler or a timeout library can raise an exception anywhere in this thread, also within a frame.
        threading.Thread(target=lambda: replies.put(self._exchange_calls(text, encoded_calls)), daemon=True).start()
        outcomes = replies.get()
        if outcomes is None:
            raise RuntimeError("the request of this context has ended")
        for outcome in outcomes:
            if isinstance(outcome, Exception) and not (return_exceptions and isinstance(outcome, InferenceError)):
                raise outcome
        return outcomes

    def _exchange_calls(self, text: bytes, calls: list[EncodedCall]) -> list[CallOutcome] | None:
        """Returns None if the request has ended. Exits after an error, which may leave frames unread."""
        channel, number = self._channel, self._request_number
        with channel.lock:
            if channel.context is not self:
                return None
            channel.has_called = True
            try:
                channel.send_frame(number, CALLS, text, [part for _, parts in calls for part in parts])
                return [channel.receive_call_outcome(number, header["model"]) for header, _ in calls]
            except BaseException:
                traceback.print_exc()
                os._exit(1)


def encode_call(
    model: str, inputs: Mapping[str, Any], version: str = "", parameters: Mapping[str, Any] | None = None
) -> EncodedCall:
    parts = encode_tensors(inputs)
    header = {"model": str(model), "version": str(version), "parameters": dict(parameters or {})}
    return {**header, "byte_count": sum(map(len, parts))}, parts

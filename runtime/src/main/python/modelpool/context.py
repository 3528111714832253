"""The connection to the replica, and the context of one request. The Java class PythonInterpreter defines the frames."""

from __future__ import annotations

import functools
import json
import os
import socket
import struct
import threading
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from modelpool import InferenceError
from modelpool.tensors import Part, Tensors, decode_tensors, encode_tensors

READY, REQUEST, RESULT, INVALID_INPUT, FAILED, OUT_OF_MEMORY, DEPENDENCY_FAILED, CALLS, JOINED, SEQUENCE = range(10)
HEADER = struct.Struct("<IIQq")
BUFFER_BYTES = 128 << 10


class JoinedRequestsError(BaseException):
    """Joined requests cannot share a call to another model, so each runs again alone."""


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

    def send_frame(self, kind: int, text: bytes = b"", parts: Sequence[Part] = ()) -> None:
        payload_bytes = sum(map(len, parts))
        header = HEADER.pack(kind, len(text), payload_bytes, 0)
        if payload_bytes <= BUFFER_BYTES:
            self.connection.sendall(b"".join((header, text, *parts)))
        else:
            for part in (header + text, *parts):
                self.connection.sendall(part)

    def receive_frame(self) -> tuple[int, bytes, memoryview, int]:
        """Returns the kind, the text, the payload and the deadline. The payload is valid until the next call."""
        if self.start == self.end:
            self.start = 0
            self.end = self.connection.recv_into(self.buffer)
        kind, text_bytes, payload_bytes, deadline_nanos = HEADER.unpack(self.read_bytes(HEADER.size))
        body = self.read_bytes(text_bytes + payload_bytes)
        return kind, body[:text_bytes].tobytes(), body[text_bytes:], deadline_nanos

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


class Context:
    """The second argument of `predict`."""

    def __init__(self, channel: Channel, text: bytes, deadline_nanos: int) -> None:
        self._channel = channel
        self._text = text
        self.deadline = deadline_nanos / 1e9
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
        channel = self._channel
        replies: list[tuple[int, bytes, Tensors | Exception]] = []
        if os.getpid() != channel.pid:
            raise RuntimeError("a process that the model has forked cannot call other models")
        with channel.lock:
            if channel.context is not self:
                raise RuntimeError("the request of this context has ended")
            channel.has_called = True
            parts = [part for _, call_parts in encoded_calls for part in call_parts]
            channel.send_frame(CALLS, encode_json([header for header, _ in encoded_calls]), parts)
            for _ in encoded_calls:
                kind, text, payload, _ = channel.receive_frame()
                try:
                    replies.append((kind, text, decode_tensors(payload) if kind == RESULT else Tensors()))
                except ValueError as error:
                    # The remaining frames must be read first.
                    replies.append((kind, text, RuntimeError(f"the result of a call cannot be read: {error}")))
        results: list[Any] = []
        for (header, _), (kind, text, outputs) in zip(encoded_calls, replies):
            if kind == JOINED:
                raise JoinedRequestsError
            if isinstance(outputs, Exception):
                raise outputs
            results.append(outputs if kind == RESULT else InferenceError(header["model"], text.decode()))
            if kind != RESULT and not return_exceptions:
                raise results[-1]
        return results


def encode_call(
    model: str, inputs: Mapping[str, Any], version: str = "", parameters: Mapping[str, Any] | None = None
) -> tuple[dict[str, Any], list[Part]]:
    parts = encode_tensors(inputs)
    header = {"model": str(model), "version": str(version), "parameters": dict(parameters or {})}
    return {**header, "byte_count": sum(map(len, parts))}, parts

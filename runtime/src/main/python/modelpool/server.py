"""Loads the model, and runs the requests of one connection."""

from __future__ import annotations

import contextlib
import os
import select
import socket
import sys
import time
import traceback
from pathlib import Path
from typing import TYPE_CHECKING

from modelpool import InferenceError

try:
    from modelpool import context, formats
    from modelpool.tensors import Part, decode_tensors, encode_tensors
except ModuleNotFoundError as error:
    print(
        f"{sys.executable} cannot run a model: {error}; install it, or give the model an environment", file=sys.stderr
    )
    os._exit(1)

if TYPE_CHECKING:
    from modelpool.formats import LoadedModel

ADAPTER_DIRECTORY = str(Path(__file__).parent.parent)

# The worker expects a sequence to take at most 2 ms.
MAX_SEQUENCE_SECONDS = 0.003

# The kind, the text and the parts of the payload of a frame.
Reply = tuple[int, bytes, list[Part]]


def describe_error(error: BaseException) -> bytes:
    """Returns the type, the message, and the innermost line of the model's own files."""
    frames = traceback.extract_tb(error.__traceback__)
    libraries = (ADAPTER_DIRECTORY, sys.prefix + "/lib", sys.base_prefix + "/lib", "<")
    own_frames = [frame for frame in frames if not frame.filename.startswith(libraries)]
    location = f" ({Path(own_frames[-1].filename).name}, line {own_frames[-1].lineno})" if own_frames else ""
    return f"{type(error).__name__}: {error}{location}".encode(errors="replace")


def load_model(connection: socket.socket, format_name: str, entry_file: Path) -> LoadedModel:
    """Exits if the load fails."""
    try:
        return formats.LOADERS[format_name](entry_file)
    except BaseException as error:
        traceback.print_exc()
        context.Channel(connection).send_frame(context.FAILED, describe_error(error))
        # The replica ends this process. An exit could overtake the message.
        connection.recv(1)
        os._exit(1)


def serve_requests(connection: socket.socket, model: LoadedModel, forked: bool) -> None:
    if forked and "numpy.random" in sys.modules:
        sys.modules["numpy.random"].seed()
    channel = context.Channel(connection)
    pipe_reader, pipe_writer = os.pipe()
    identity = {"pid": os.getpid(), "pipe": pipe_reader, "forked": forked}
    channel.send_frame(context.READY, context.encode_json({**identity, **model.metadata}))
    with contextlib.suppress(EOFError, ConnectionError):
        while True:
            kind, text, payload, deadline_nanos = channel.receive_frame()
            if kind == context.SEQUENCE:
                channel.send_frame(*run_sequence(channel, model, payload, pipe_writer))
            else:
                channel.send_frame(*run_request(channel, model, text, payload, deadline_nanos))
            del payload


def run_sequence(channel: context.Channel, model: LoadedModel, frames: memoryview, pipe_writer: int) -> Reply:
    """Returns the reply to the last request that it runs. The replica sends any remaining ones again."""
    header, offset, end_time = context.HEADER, 0, time.monotonic() + MAX_SEQUENCE_SECONDS
    channel.has_called = False
    while True:
        _, text_bytes, payload_bytes, deadline_nanos = header.unpack_from(frames, offset)
        start = offset + header.size + text_bytes
        text, offset = frames[start - text_bytes : start].tobytes(), start + payload_bytes
        kind, text, parts = reply = run_request(channel, model, text, frames[start:offset], deadline_nanos)
        payload_bytes = sum(map(len, parts))
        # A call has overwritten the frames.
        if offset == len(frames) or channel.has_called or time.monotonic() > end_time:
            return reply
        if header.size + len(text) + payload_bytes > select.PIPE_BUF:
            return reply
        os.write(pipe_writer, b"".join((header.pack(kind, len(text), payload_bytes, 0), text, *parts)))


def run_request(
    channel: context.Channel, model: LoadedModel, text: bytes, payload: memoryview, deadline_nanos: int
) -> Reply:
    channel.context = request_context = context.Context(channel, text, deadline_nanos)
    try:
        parts = encode_tensors(model.predict(decode_tensors(payload), request_context))
        parameters = request_context.response_parameters
        return context.RESULT, context.encode_response_parameters(parameters) if parameters else b"", parts
    except InferenceError as error:
        return context.DEPENDENCY_FAILED, str(error).encode(), []
    except ValueError as error:
        return context.INVALID_INPUT, describe_error(error), []
    except MemoryError:
        return context.OUT_OF_MEMORY, b"", []
    except context.JoinedRequestsError:
        return context.FAILED, b"joined requests cannot call another model", []
    except (Exception, SystemExit) as error:
        traceback.print_exc()
        return context.FAILED, describe_error(error), []
    finally:
        if os.getpid() != channel.pid:
            # The model has forked. A second reply would reach the next request.
            os._exit(1)
        with channel.lock:
            channel.context = None

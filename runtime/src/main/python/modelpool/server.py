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

# The replica shortens a message further.
MAX_ERROR_LENGTH = 2000

# The request's number, the kind, the text and the parts of the payload of a frame.
Reply = tuple[int, int, bytes, list[Part]]


def encode_error(message: str) -> bytes:
    if len(message) > MAX_ERROR_LENGTH:
        message = f"{message[: MAX_ERROR_LENGTH // 2]} ... {message[-MAX_ERROR_LENGTH // 2 :]}"
    return message.encode(errors="replace")


def describe_error(error: BaseException) -> bytes:
    """Returns the type, the message, and the innermost line of the model's own files."""
    frames = traceback.extract_tb(error.__traceback__)
    libraries = (ADAPTER_DIRECTORY, sys.prefix + "/lib", sys.base_prefix + "/lib", "<")
    own_frames = [frame for frame in frames if not frame.filename.startswith(libraries)]
    location = f" ({Path(own_frames[-1].filename).name}, line {own_frames[-1].lineno})" if own_frames else ""
    return encode_error(f"{type(error).__name__}: {error}{location}")


def load_model(connection: socket.socket, format_name: str, entry_file: Path) -> LoadedModel:
    """Exits if the load fails."""
    try:
        return formats.LOADERS[format_name](entry_file)
    except BaseException as error:
        traceback.print_exc()
        context.Channel(connection).send_frame(0, context.FAILED, describe_error(error))
        # The replica ends this process. An exit could overtake the message.
        connection.recv(1)
        os._exit(1)


def seed_global_generators() -> None:
    """The module `random` does this itself after a fork."""
    if "numpy.random" in sys.modules:
        sys.modules["numpy.random"].seed()
    if "torch" in sys.modules:
        sys.modules["torch"].default_generator.seed()


def serve_requests(connection: socket.socket, model: LoadedModel, forked: bool) -> None:
    if forked:
        seed_global_generators()
    channel = context.Channel(connection)
    pipe_reader, pipe_writer = os.pipe()
    identity = {"pid": os.getpid(), "pipe": pipe_reader, "forked": forked}
    channel.send_frame(0, context.READY, context.encode_json({**identity, **model.metadata}))
    with contextlib.suppress(EOFError, ConnectionError):
        while True:
            frame = channel.receive_frame()
            if frame.kind == context.SEQUENCE:
                channel.send_frame(*run_sequence(channel, model, frame.payload, pipe_writer))
            elif frame.kind == context.REQUEST:
                channel.send_frame(frame.request_number, *run_request(channel, model, frame))
            else:
                raise RuntimeError(
                    f"a frame for request {frame.request_number} has kind {frame.kind}; expected a request"
                )
            del frame


def run_sequence(channel: context.Channel, model: LoadedModel, frames: memoryview, pipe_writer: int) -> Reply:
    """Returns the reply to the last request that it runs. The replica sends any remaining ones again."""
    header, offset, end_time = context.HEADER, 0, time.monotonic() + MAX_SEQUENCE_SECONDS
    channel.has_called = False
    while True:
        kind, text_bytes, payload_bytes, deadline_nanos, number = header.unpack_from(frames, offset)
        start = offset + header.size + text_bytes
        text, offset = frames[start - text_bytes : start].tobytes(), start + payload_bytes
        request = context.Frame(kind, text, frames[start:offset], deadline_nanos, number)
        kind, text, parts = run_request(channel, model, request)
        reply = number, kind, text, parts
        payload_bytes = sum(map(len, parts))
        # A call has overwritten the frames.
        if offset == len(frames) or channel.has_called or time.monotonic() > end_time:
            return reply
        if header.size + len(text) + payload_bytes > select.PIPE_BUF:
            return reply
        os.write(pipe_writer, b"".join((header.pack(kind, len(text), payload_bytes, 0, number), text, *parts)))


def run_request(channel: context.Channel, model: LoadedModel, request: context.Frame) -> tuple[int, bytes, list[Part]]:
    channel.context = request_context = context.Context(channel, request)
    try:
        parts = encode_tensors(model.predict(decode_tensors(request.payload), request_context))
        parameters = request_context.response_parameters
        return context.RESULT, context.encode_response_parameters(parameters) if parameters else b"", parts
    except InferenceError as error:
        return context.DEPENDENCY_FAILED, encode_error(str(error)), []
    except ValueError as error:
        return context.INVALID_INPUT, describe_error(error), []
    except MemoryError:
        return context.OUT_OF_MEMORY, b"", []
    except (Exception, SystemExit) as error:
        traceback.print_exc()
        return context.FAILED, describe_error(error), []
    finally:
        if os.getpid() != channel.pid:
            # The model has forked. A second reply would reach the next request.
            os._exit(1)
        # This waits for the results of calls that the model no longer awaits.
        with channel.lock:
            channel.context = None

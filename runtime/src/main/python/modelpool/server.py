"""Loads the model, and runs the requests of one connection."""

from __future__ import annotations

import contextlib
import os
import socket
import sys
import traceback
from pathlib import Path
from typing import TYPE_CHECKING

from modelpool import InferenceError

try:
    from modelpool import context, formats
    from modelpool.tensors import decode_tensors, encode_tensors
except ModuleNotFoundError as error:
    print(
        f"{sys.executable} cannot run a model: {error}; install it, or give the model an environment", file=sys.stderr
    )
    os._exit(1)

if TYPE_CHECKING:
    from modelpool.formats import LoadedModel

ADAPTER_DIRECTORY = str(Path(__file__).parent.parent)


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
    channel.send_frame(context.READY, context.encode_json({"pid": os.getpid(), "forked": forked, **model.metadata}))
    with contextlib.suppress(EOFError, ConnectionError):
        while True:
            serve_request(channel, model)


def serve_request(channel: context.Channel, model: LoadedModel) -> None:
    _, text, payload, deadline_nanos = channel.receive_frame()
    channel.context = request_context = context.Context(channel, text, deadline_nanos)
    parts: list[bytes] = []
    try:
        inputs = decode_tensors(payload)
        del payload
        parts = encode_tensors(model.predict(inputs, request_context))
        parameters = request_context.response_parameters
        kind, text = context.RESULT, context.encode_json(parameters) if parameters else b""
    except InferenceError as error:
        kind, text = context.DEPENDENCY_FAILED, str(error).encode()
    except ValueError as error:
        kind, text = context.INVALID_INPUT, describe_error(error)
    except MemoryError:
        kind, text = context.OUT_OF_MEMORY, b""
    except context.JoinedRequestsError:
        kind, text = context.FAILED, b"joined requests cannot call another model"
    except (Exception, SystemExit) as error:
        traceback.print_exc()
        kind, text = context.FAILED, describe_error(error)
    with channel.lock:
        channel.context = None
        channel.send_frame(kind, text, parts if kind == context.RESULT else ())

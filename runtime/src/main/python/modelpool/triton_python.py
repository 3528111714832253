"""Runs a model of Triton's Python backend. Each interpreter is one instance of it."""

from __future__ import annotations

import asyncio
import fcntl
import importlib
import inspect
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path
from typing import Any

import triton_python_backend_utils as utilities
from modelpool.context import Context
from modelpool.tensors import Array, Tensors
from modelpool.triton_config import Configuration, fill_defaults

ADAPTER_DIRECTORY = str(Path(__file__).parent.parent)


def start_instance() -> int:
    """Gives this interpreter a $HOME and $TMPDIR of its own, and returns an index that no other of the replica has had.

    The lock on that directory stays open. That also makes each interpreter load the model itself, instead of being a fork.
    """
    parent = Path.home() / "i"
    parent.mkdir(exist_ok=True)
    with open(parent / "count", "ab") as counter:
        fcntl.flock(counter, fcntl.LOCK_EX)
        index = counter.seek(0, os.SEEK_END)
        counter.write(b".")
        for directory in parent.glob("[0-9]*"):
            delete_unless_locked(directory)
        home = parent / str(index)
        home.mkdir()
        fcntl.flock(os.open(home, os.O_RDONLY), fcntl.LOCK_EX)
    os.environ.update(HOME=str(home), TMPDIR=f"{os.environ['TMPDIR']}/i/{index}")
    tempfile.tempdir = None
    return index


def delete_unless_locked(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        shutil.rmtree(directory, ignore_errors=True)
    except BlockingIOError:
        pass
    finally:
        os.close(descriptor)


def import_model_class(version_directory: Path, file_name: str) -> Any:
    """As in Triton, the file is a module of the version's package, and installed libraries precede the model's modules."""
    source_file = version_directory / file_name
    sys.path[:] = [
        *(entry for entry in sys.path if entry != ADAPTER_DIRECTORY),
        str(source_file.parent),
        str(version_directory.parent),
        ADAPTER_DIRECTORY,
    ]
    utilities.model_directory = str(source_file.parent)
    module = importlib.import_module(".".join((version_directory.name, *Path(file_name).with_suffix("").parts)))
    if not hasattr(module, "TritonPythonModel"):
        raise TypeError(f"{file_name} has no class TritonPythonModel")
    return module.TritonPythonModel


def complete_configuration(model_class: Any, configuration: Configuration) -> Configuration:
    if not hasattr(model_class, "auto_complete_config"):
        return configuration
    completed = model_class.auto_complete_config(utilities.ModelConfig(json.dumps(configuration)))
    if not isinstance(completed, utilities.ModelConfig):
        raise TypeError(f"auto_complete_config has returned a {type(completed).__name__}; expected its ModelConfig")
    configuration = fill_defaults(json.loads(json.dumps(completed.as_dict())))
    if utilities.using_decoupled_model_transaction_policy(configuration):
        raise ValueError("model_transaction_policy.decoupled is not supported: a request has exactly one reply")
    for key in ("sequence_batching", "batch_input", "batch_output"):
        if configuration.get(key, []) != []:
            raise ValueError(f"auto_complete_config has set {key}, which is not supported")
    return configuration


class PythonBackendModel:
    def __init__(self, configuration: Configuration, version_directory: Path) -> None:
        instance_index = start_instance()
        model_class = import_model_class(version_directory, configuration["default_model_filename"])
        self.configuration = complete_configuration(model_class, {**configuration, "backend": "python"})
        self.output_names = [entry["name"] for entry in self.configuration["output"]]
        self.model = model_class()
        if hasattr(self.model, "initialize"):
            self.model.initialize(
                {
                    "model_config": json.dumps(self.configuration),
                    "model_name": configuration["name"],
                    "model_version": version_directory.name,
                    "model_repository": str(version_directory.parent),
                    "model_instance_kind": "CPU",
                    "model_instance_name": f"{configuration['instance_group'][0]['name']}_{instance_index}",
                    "model_instance_device_id": "0",
                }
            )

    def predict(self, inputs: Tensors, context: Context) -> dict[str, Array]:
        utilities.calls = calls = utilities.Calls(context)
        parameters = dict(context.parameters)
        request = utilities.InferenceRequest(
            request_id=parameters.pop(utilities.REQUEST_ID_KEY, ""),
            inputs=[utilities.Tensor(name, array) for name, array in inputs.items()],
            requested_output_names=context.output_names or self.output_names,
            parameters=parameters,
        )
        try:
            response = self.execute_request(request, context.deadline)
            error = response.error()
            if error is not None and error.code() == utilities.TritonError.INVALID_ARG:
                raise ValueError(error.message())
            if error is not None:
                raise utilities.TritonModelException(error.message())
        except utilities.TritonModelException:
            # Such a model passes on the error of a call as one of its own.
            if calls.failure is not None:
                raise calls.failure from None
            raise
        context.response_parameters.update(json.loads(response.parameters_text or "{}"))
        return utilities.convert_tensors(response.output_tensors())

    def execute_request(self, request: utilities.InferenceRequest, deadline: float) -> utilities.InferenceResponse:
        responses = self.model.execute([request])
        if inspect.iscoroutine(responses):
            responses = asyncio.run(responses)
        if responses in (None, [None]) and request.response_sender is not None:
            responses = [request.response_sender.wait_for_response(deadline)]
        if not isinstance(responses, list) or [type(each) for each in responses] != [utilities.InferenceResponse]:
            raise TypeError("execute must return a list with one InferenceResponse for each request")
        response: utilities.InferenceResponse = responses[0]
        return response

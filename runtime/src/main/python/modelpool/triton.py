"""Runs the models and the ensembles of Triton, from the configuration that `modelpool import` writes as JSON."""

from __future__ import annotations

import functools
import re
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from modelpool.context import Context
from modelpool.formats import LoadedModel, create_metadata
from modelpool.old_imports import HiddenFileWatch
from modelpool.tensors import Array, Tensors
from modelpool.triton_config import Configuration, TensorConverter, describe_tensors, read_configuration
from modelpool.triton_ensemble import Ensemble
from modelpool.triton_libraries import FilModel, PytorchModel
from modelpool.triton_python import PythonBackendModel


def load_model(configuration_file: Path) -> LoadedModel:
    configuration = read_configuration(configuration_file)
    if "ensemble_scheduling" in configuration:
        return wrap_backend("ensemble", configuration, Ensemble(configuration).predict, joinable=False)
    version_directory = find_version_directory(configuration_file.parent)
    model_file = version_directory / configuration["default_model_filename"]
    if configuration["backend"] == "fil":
        return wrap_backend("fil", configuration, FilModel(configuration, model_file).predict, joinable=True)
    if configuration["backend"] == "pytorch":
        return wrap_backend("pytorch", configuration, PytorchModel(configuration, model_file).predict, joinable=True)
    if configuration.pop("hidden_files_packed", False):
        return load_python_backend(configuration, version_directory)
    watch = HiddenFileWatch(configuration_file.parent)
    model = watch.call_model(load_python_backend, configuration, version_directory)
    return model._replace(predict=functools.partial(watch.run_request, model.predict))


def load_python_backend(configuration: Configuration, version_directory: Path) -> LoadedModel:
    model = PythonBackendModel(configuration, version_directory)
    # Triton passes the requests of a batch to `execute` as a list, so the model may compute across the rows of one.
    return wrap_backend("python", model.configuration, model.predict, joinable=False)


def find_version_directory(directory: Path) -> Path:
    versions = [child for child in directory.iterdir() if child.is_dir() and re.fullmatch(r"0|[1-9]\d*", child.name)]
    if len(versions) != 1:
        raise FileNotFoundError(f"the artifact has {len(versions)} version directories; expected 1")
    return versions[0]


def wrap_backend(
    platform: str,
    configuration: Configuration,
    run_backend: Callable[[Tensors, Context], Mapping[str, Array]],
    joinable: bool,
) -> LoadedModel:
    converter = TensorConverter(configuration)

    def predict(inputs: Tensors, context: Context) -> dict[str, Any]:
        return converter.convert_outputs(run_backend(converter.convert_inputs(inputs), context))

    inputs, outputs = describe_tensors(configuration, "input"), describe_tensors(configuration, "output")
    return LoadedModel(predict, {**create_metadata(platform, inputs, outputs, checked=True), "joinable": joinable})

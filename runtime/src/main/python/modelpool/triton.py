"""Runs the Python models and the ensembles of Triton, from the configuration that `modelpool import` writes as JSON."""

from __future__ import annotations

import asyncio
import inspect
import json
from pathlib import Path
from typing import Any

import triton_python_backend_utils as utilities
from modelpool.context import Context
from modelpool.formats import LoadedModel, Metadata, create_metadata, import_class
from modelpool.tensors import Tensors, describe_tensor


def describe_tensors(configuration: dict[str, Any], key: str) -> Metadata:
    batch_dimensions = [-1] if int(configuration.get("max_batch_size", 0)) > 0 else []
    return [
        {
            **describe_tensor(
                entry["name"], utilities.triton_string_to_numpy(entry["data_type"]), batch_dimensions + entry["dims"]
            ),
            "optional": bool(entry.get("optional")),
        }
        for entry in configuration.get(key, [])
    ]


def load_model(configuration_file: Path) -> LoadedModel:
    configuration = json.loads(configuration_file.read_text())
    inputs, outputs = describe_tensors(configuration, "input"), describe_tensors(configuration, "output")
    if "ensemble_scheduling" in configuration:
        ensemble = Ensemble(configuration)
        return LoadedModel(ensemble.predict, create_metadata("ensemble", inputs, outputs, checked=True))
    model = PythonBackendModel(configuration, configuration_file.parent)
    return LoadedModel(model.predict, create_metadata("python", inputs, outputs, checked=True))


class Ensemble:
    def __init__(self, configuration: dict[str, Any]) -> None:
        self.output_names = [entry["name"] for entry in configuration["output"]]
        available_names = {entry["name"] for entry in configuration["input"]}
        remaining = configuration["ensemble_scheduling"]["step"]

        # The steps of one stage depend only on earlier stages, and run at once.
        self.stages: list[list[dict[str, Any]]] = []
        while remaining:
            stage = [step for step in remaining if available_names.issuperset(step["input_map"].values())]
            if not stage:
                missing_names = sorted(set(remaining[0]["input_map"].values()) - available_names)
                raise ValueError(f"nothing produces {missing_names} for the step of '{remaining[0]['model_name']}'")
            available_names.update(name for step in stage for name in step["output_map"].values())
            remaining = [step for step in remaining if step not in stage]
            self.stages.append(stage)
        if not available_names.issuperset(self.output_names):
            raise ValueError(f"no step produces the outputs {sorted(set(self.output_names) - available_names)}")

    def predict(self, inputs: Tensors, context: Context) -> dict[str, Any]:
        tensors = dict(inputs)
        parameters = utilities.get_forwarded_parameters(context)
        for stage in self.stages:
            calls = [
                (
                    step["model_name"],
                    {name: tensors[source] for name, source in step["input_map"].items() if source in tensors},
                    utilities.format_version(step.get("model_version", -1)),
                    parameters,
                )
                for step in stage
            ]
            for step, outputs in zip(stage, context.infer_all(calls)):
                for name, target in step["output_map"].items():
                    if name not in outputs:
                        raise RuntimeError(f"model '{step['model_name']}' has returned no output '{name}'")
                    tensors[target] = outputs[name]
        return {name: tensors[name] for name in self.output_names}


class PythonBackendModel:
    def __init__(self, configuration: dict[str, Any], directory: Path) -> None:
        file_name = configuration.get("default_model_filename") or "model.py"
        source_files = sorted(directory.glob(f"*/{file_name}"))
        if len(source_files) != 1:
            raise FileNotFoundError(
                f"the model has {len(source_files)} version directories with {file_name}; expected 1"
            )
        utilities.model_directory = str(directory)
        self.output_names = [entry["name"] for entry in configuration.get("output", [])]
        self.model = import_class(source_files[0], "TritonPythonModel")()
        if hasattr(self.model, "initialize"):
            name = configuration.get("name", directory.name)
            self.model.initialize(
                {
                    "model_config": json.dumps({"max_batch_size": 0, "parameters": {}, **configuration}),
                    "model_name": name,
                    "model_version": source_files[0].parent.name,
                    "model_repository": str(directory),
                    "model_instance_kind": "CPU",
                    "model_instance_name": f"{name}_0",
                    "model_instance_device_id": "0",
                }
            )

    def predict(self, inputs: Tensors, context: Context) -> dict[str, Any]:
        utilities.calls = calls = utilities.Calls(context)
        request = utilities.InferenceRequest(
            inputs=[utilities.Tensor(name, array) for name, array in inputs.items()],
            requested_output_names=context.output_names or self.output_names,
            request_id=context.parameters.get(utilities.REQUEST_ID_KEY, ""),
            parameters=utilities.get_forwarded_parameters(context),
        )
        try:
            responses = self.model.execute([request])
            if inspect.iscoroutine(responses):
                responses = asyncio.run(responses)
            if not isinstance(responses, list) or len(responses) != 1:
                raise TypeError("execute must return a list with one response for each request")
            error = responses[0].error()
            if error is not None and error.code() == utilities.TritonError.INVALID_ARG:
                raise ValueError(error.message())
            if error is not None:
                raise utilities.TritonModelException(error.message())
        except utilities.TritonModelException:
            # Such a model passes on the error of a call as one of its own.
            if calls.failure is not None:
                raise calls.failure from None
            raise
        context.response_parameters.update(json.loads(responses[0].parameters()))
        return {tensor.name(): tensor.as_numpy() for tensor in responses[0].output_tensors()}

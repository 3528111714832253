"""Triton's backends `fil` and `pytorch`, with the tensors that their configuration declares."""

from __future__ import annotations

import json
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from modelpool.context import Context
from modelpool.tables import decode_text
from modelpool.tensors import Array, Tensors, get_datatype
from modelpool.triton_config import Configuration, convert_type_name, get_model_shape


class XgboostForest:
    """FIL uses every tree, also after early stopping."""

    def __init__(self, file: Path) -> None:
        import xgboost

        self.booster = xgboost.Booster(model_file=bytearray(file.read_bytes()))
        self.booster.set_param({"nthread": int(os.environ["MODELPOOL_THREADS"])})
        self.booster.feature_names = None
        self.column_count: int = self.booster.num_features()
        learner = json.loads(self.booster.save_config())["learner"]
        self.class_count = int(learner["learner_model_param"]["num_class"])
        self.predicts_labels: bool = learner["objective"]["name"] == "multi:softmax"

    def compute_scores(self, features: Array, raw: bool) -> Any:
        return self.booster.inplace_predict(features, predict_type="margin" if raw else "value")

    def compute_probabilities(self, features: Array) -> Any:
        scores = self.compute_scores(features, raw=self.predicts_labels)
        if not self.predicts_labels:
            return scores
        scores = np.exp(scores - scores.max(axis=1, keepdims=True))
        return scores / scores.sum(axis=1, keepdims=True)


class LightgbmForest:
    def __init__(self, file: Path) -> None:
        import lightgbm

        self.booster = lightgbm.Booster(model_str=file.read_text())
        self.column_count: int = self.booster.num_feature()
        self.class_count: int = self.booster.num_model_per_iteration()

    def compute_scores(self, features: Array, raw: bool) -> Any:
        return self.booster.predict(features, raw_score=raw)

    def compute_probabilities(self, features: Array) -> Any:
        return self.booster.predict(features)


class FilModel:
    """Takes one matrix, in which a categorical feature has the category's code."""

    def __init__(self, configuration: Configuration, file: Path) -> None:
        parameters = {key: value["string_value"] for key, value in configuration["parameters"].items()}
        self.forest = LightgbmForest(file) if parameters["model_type"] == "lightgbm" else XgboostForest(file)
        self.is_classifier = parameters.get("output_class", parameters.get("is_classifier")) == "true"
        self.returns_probabilities = parameters.get("predict_proba") == "true"
        self.threshold = np.float32(parameters.get("threshold", 0.5))
        if len(configuration["input"]) != 1 or len(configuration["output"]) != 1:
            raise ValueError("config.pbtxt must declare one input and one output for the backend fil")
        output = configuration["output"][0]
        self.output_name: str = output["name"]
        if output["data_type"] != "TYPE_FP32":
            raise ValueError(f"output '{self.output_name}' has the data_type {output['data_type']}; expected TYPE_FP32")

        # FIL drops each dimension of 1 from its output.
        shape = get_model_shape(output)
        self.row_shape = [size for size in (shape[1:] if shape[:1] == [-1] else shape) if size != 1]
        value_count = self.compute_values(np.zeros((1, self.forest.column_count), np.float32)).size
        if value_count != np.prod(self.row_shape):
            raise ValueError(
                f"output '{self.output_name}' has the dims {output['dims']}, but with its parameters is_classifier and"
                f" predict_proba the model gives {value_count} values for each row"
            )

    def predict(self, inputs: Tensors, _: Context) -> dict[str, Array]:
        (features,) = inputs.values()
        if features.ndim < 2 or features.size != len(features) * self.forest.column_count:
            raise ValueError(f"the input has shape {list(features.shape)}; expected [rows, {self.forest.column_count}]")
        matrix = features.reshape(len(features), self.forest.column_count)
        values = self.compute_values(matrix) if len(matrix) else matrix
        return {self.output_name: values.astype(np.float32).reshape(len(matrix), *self.row_shape)}

    def compute_values(self, features: Array) -> Array:
        if self.forest.class_count > 1 and self.returns_probabilities:
            return np.asarray(self.forest.compute_probabilities(features))
        is_multiclass = self.forest.class_count > 1 and self.is_classifier
        scores: Array = self.forest.compute_scores(features, raw=is_multiclass)
        if is_multiclass:
            scores = scores.argmax(axis=1)
        elif self.is_classifier and not self.returns_probabilities:
            scores = scores.astype(np.float32) > self.threshold
        elif self.is_classifier and scores.ndim == 1 and self.row_shape == [2]:
            scores = np.stack([1 - scores, scores], axis=1)
        return scores


def select_indexes(names: Sequence[str]) -> list[int]:
    """Returns the indexes of names of the form NAME__INDEX if all have it, and otherwise their order."""
    suffixes = [name.partition("__")[2] for name in names]
    return list(map(int, suffixes) if all(suffix.isdecimal() for suffix in suffixes) else range(len(names)))


class PytorchModel:
    def __init__(self, configuration: Configuration, file: Path) -> None:
        from modelpool import torchscript

        self.module = torchscript.load_module(file)
        arguments = self.module.forward.schema.arguments[1:]
        argument_names = [argument.name for argument in arguments]
        input_names = [entry["name"] for entry in configuration["input"]]
        self.outputs: list[dict[str, Any]] = configuration["output"]
        if not input_names or not self.outputs:
            raise ValueError("config.pbtxt must declare both the inputs and the outputs for the backend pytorch")
        self.output_indexes = select_indexes([entry["name"] for entry in self.outputs])
        self.takes_dict = [str(argument.type) for argument in arguments] == ["Dict[str, Tensor]"]
        self.arguments_by_input = {name: name for name in input_names}
        if not self.takes_dict and not set(input_names) <= set(argument_names):
            indexes = select_indexes(input_names)
            if max(indexes) >= len(arguments) or len(set(indexes)) < len(indexes):
                raise ValueError(f"config.pbtxt has the inputs {input_names}, but forward takes {argument_names}")
            self.arguments_by_input = {name: argument_names[index] for name, index in zip(input_names, indexes)}

    def predict(self, inputs: Tensors, _: Context) -> dict[str, Array]:
        import torch

        from modelpool.torchscript import convert_tensor, convert_to_tensor, run_module

        values = {
            self.arguments_by_input[name]: list(decode_text(array).flat)
            if array.dtype.hasobject
            else convert_to_tensor(array)
            for name, array in inputs.items()
        }
        result = run_module(self.module, values) if self.takes_dict else run_module(self.module, **values)
        results = result if isinstance(result, tuple) else (result,)
        outputs = {}
        for entry, index in zip(self.outputs, self.output_indexes):
            name, value = entry["name"], results[index] if index < len(results) else None
            if isinstance(value, torch.Tensor):
                outputs[name] = convert_tensor(value)
            elif isinstance(value, list) and all(isinstance(element, str) for element in value):
                outputs[name] = np.array(value, object)
            else:
                raise TypeError(
                    f"output '{name}' is result {index} of forward, a {type(value).__name__};"
                    " expected a tensor or a list of strings"
                )
            datatype = get_datatype(outputs[name].dtype)
            if datatype != convert_type_name(entry["data_type"]):
                raise TypeError(f"output '{name}' has the datatype {datatype}; config.pbtxt has {entry['data_type']}")
        return outputs

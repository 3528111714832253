"""Divides its input by the parameter `divisor` of config.pbtxt."""

import json
from typing import Any

import triton_python_backend_utils as pb_utils


class TritonPythonModel:
    def initialize(self, args: dict[str, str]) -> None:
        self.divisor = float(json.loads(args["model_config"])["parameters"]["divisor"]["string_value"])

    def execute(self, requests: list[Any]) -> list[Any]:
        inputs = [pb_utils.get_input_tensor_by_name(request, "raw").as_numpy() for request in requests]
        return [pb_utils.InferenceResponse([pb_utils.Tensor("scaled", raw / self.divisor)]) for raw in inputs]

"""Calls other models (business logic scripting): averages the scores of the standardized and of the raw amounts."""

import asyncio
from typing import Any

import triton_python_backend_utils as pb_utils


def create_call(model: str, input_name: str, values: Any, output_name: str) -> Any:
    return pb_utils.InferenceRequest(
        model_name=model, inputs=[pb_utils.Tensor(input_name, values)], requested_output_names=[output_name]
    )


def get_output(response: Any, name: str) -> Any:
    if response.has_error():
        raise pb_utils.TritonModelException(response.error().message())
    return pb_utils.get_output_tensor_by_name(response, name).as_numpy()


class TritonPythonModel:
    async def execute(self, requests: list[Any]) -> list[Any]:
        responses = []
        for request in requests:
            raw = pb_utils.get_input_tensor_by_name(request, "amounts").as_numpy()
            scaled = get_output(create_call("standardize", "raw", raw, "scaled").exec(), "scaled")
            calls = [create_call("classifier", "features", values, "probabilities") for values in (raw, scaled)]
            replies = await asyncio.gather(*(call.async_exec() for call in calls))
            first, second = (get_output(reply, "probabilities") for reply in replies)
            responses.append(pb_utils.InferenceResponse([pb_utils.Tensor("scores", (first + second) / 2)]))
        return responses

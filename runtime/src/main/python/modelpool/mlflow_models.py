"""Runs the `pyfunc` flavor of an MLflow model. Importing this module imports MLflow."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from typing import Any

import mlflow.pyfunc
import numpy as np
import pandas

from modelpool.context import Context
from modelpool.estimators import get_column_names, inspect_model
from modelpool.formats import LoadedModel, Metadata, create_metadata
from modelpool.tables import (
    call_with_frame,
    convert_outputs,
    convert_to_column,
    decode_text,
    has_named_inputs,
    order_inputs,
    read_columns,
    select_single_input,
)
from modelpool.tensors import Array, Tensors, describe_tensor


def describe_schema(schema: Any, default_name: str) -> Metadata:
    if schema is None:
        return []
    if schema.is_tensor_spec():
        return [describe_tensor(entry.name or default_name, entry.type, entry.shape) for entry in schema.inputs]
    try:
        return [describe_tensor(entry.name or default_name, entry.type.to_numpy(), [-1]) for entry in schema.inputs]
    except (AttributeError, TypeError):
        # The column holds objects, arrays or times.
        return []


def convert_tensor(array: Array, dtype: np.dtype[Any]) -> Array:
    if array.dtype.hasobject and dtype.kind in "SU":
        return array.astype(bytes) if dtype.kind == "S" else decode_text(array).astype(str)
    return array.astype(dtype, copy=False) if array.dtype.kind == dtype.kind == "f" else decode_text(array)


def is_array_type(column_type: Any) -> bool:
    return type(column_type).__name__ in ("Array", "SparkMLVector")


def convert_column(name: str, array: Array, column_type: Any) -> Any:
    if is_array_type(column_type) and array.ndim > 1:
        return decode_text(array).tolist() if array.dtype.hasobject else list(array)
    column, type_name = convert_to_column(name, array), getattr(column_type, "name", "")
    if type_name == "datetime" and column.dtype.hasobject:
        return pandas.DatetimeIndex([pandas.Timestamp(text) for text in decode_text(column)])
    return column if type_name == "binary" else decode_text(column)


def convert_inputs(inputs: Tensors, schema: Any) -> Any:
    if not schema.has_input_names():
        array, first_type = select_single_input(inputs), schema.inputs[0].type
        if schema.is_tensor_spec():
            return convert_tensor(array, first_type)
        if len(schema) == 1:
            return pandas.DataFrame({0: convert_column(next(iter(inputs)), array, first_type)})
        return pandas.DataFrame(read_columns(inputs, [str(index) for index in range(len(schema))])).rename(columns=int)
    names, types = schema.input_names(), {entry.name: entry.type for entry in schema.inputs}
    if schema.is_tensor_spec():
        return {name: convert_tensor(array, types[name]) for name, array in order_inputs(inputs, names).items()}
    optional_names = schema.optional_input_names()
    if has_named_inputs(inputs, names):
        given = order_inputs(inputs, names, optional_names)
        return pandas.DataFrame({name: convert_column(name, array, types[name]) for name, array in given.items()})
    matrix = select_single_input(inputs)
    if matrix.ndim < 2 or matrix.shape[1] != len(names):
        names = [name for name in names if name not in optional_names]
    if len(names) == 1:
        return pandas.DataFrame({names[0]: convert_column(next(iter(inputs)), matrix, types[names[0]])})
    return pandas.DataFrame(read_columns(inputs, names))


def name_outputs(result: Any) -> dict[str, Any]:
    if isinstance(result, list) and result and all(isinstance(record, dict) for record in result):
        keys = dict.fromkeys(key for record in result for key in record)
        return {str(key): pandas.Series([record.get(key) for record in result], dtype=object) for key in keys}
    if isinstance(result, (dict, pandas.DataFrame)):
        return {str(key): result[key] for key in result}
    if isinstance(result, tuple):
        return {f"predict_{index}": value for index, value in enumerate(result)}
    return {"predict": result}


def get_raw_model(model: Any) -> Any:
    """Returns the library's own object, or None for a flavor that has none."""
    try:
        return model.get_raw_model()
    except (AttributeError, NotImplementedError):
        return None


def load_model(descriptor_file: Path) -> LoadedModel:
    model = mlflow.pyfunc.load_model(str(descriptor_file.parent))
    schema = model.metadata.get_input_schema()
    parameter_names = [parameter.name for parameter in model.metadata.get_params_schema() or []]
    raw_model = get_raw_model(model) if schema is None else None
    column_names = get_column_names(raw_model)
    categories = inspect_model(raw_model).categories if column_names else []

    def call_model(method: Callable[[Any], Any], inputs: Tensors) -> Any:
        if schema is not None:
            return method(convert_inputs(inputs, schema))
        if column_names:
            return call_with_frame(method, inputs, column_names, categories)
        if len(inputs) > 1:
            return method({name: decode_text(array) for name, array in inputs.items()})
        return method(decode_text(select_single_input(inputs)))

    def predict(inputs: Tensors, context: Context) -> dict[str, Array]:
        parameters = {name: context.parameters[name] for name in parameter_names if name in context.parameters}
        try:
            result = call_model(lambda data: model.predict(data, params=parameters or None), inputs)
        except mlflow.MlflowException as error:
            if error.error_code == "INVALID_PARAMETER_VALUE" or "enforce schema" in error.message:
                raise ValueError(error.message.rpartition("Error: ")[2]) from error
            raise
        return convert_outputs(name_outputs(result), context.output_names)

    inputs = describe_schema(schema, "input")
    output_schema = model.metadata.get_output_schema()
    is_single = output_schema and len(output_schema) == 1 and not output_schema.has_input_names()
    return LoadedModel(
        predict, create_metadata("mlflow", inputs, describe_schema(output_schema, "predict") if is_single else [])
    )

"""Loads each format of model. A library is imported only by the format that needs it."""

from __future__ import annotations

import importlib.machinery
import importlib.util
import io
import os
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from modelpool.categories import (
    Categories,
    read_estimator_categories,
    read_lightgbm_categories,
    read_xgboost_categories,
)
from modelpool.context import Context
from modelpool.tensors import Array, Tensors, describe_tensor, get_datatype

Metadata = list[dict[str, Any]]


class LoadedModel(NamedTuple):
    predict: Callable[[Tensors, Context], Mapping[str, Any]]
    metadata: dict[str, Any]


def create_metadata(platform: str, inputs: Metadata, outputs: Metadata, checked: bool = False) -> dict[str, Any]:
    """With `checked`, the replica rejects the requests that do not match `inputs`."""
    return {"platform": platform, "inputs": inputs, "outputs": outputs, "checked": checked and bool(inputs)}


def import_class(source_file: Path, class_name: str) -> Any:
    sys.path.insert(1, str(source_file.parent))
    loader = importlib.machinery.SourceFileLoader("model", str(source_file))
    specification = importlib.util.spec_from_loader("model", loader)
    assert specification is not None
    module = sys.modules["model"] = importlib.util.module_from_spec(specification)
    loader.exec_module(module)
    if not hasattr(module, class_name):
        raise TypeError(f"{source_file.name} has no class {class_name}")
    return getattr(module, class_name)


def load_class(source_file: Path) -> LoadedModel:
    model = import_class(source_file, "Model")()
    if not hasattr(model, "predict"):
        raise TypeError("the class Model has no method predict(self, inputs, context)")
    if hasattr(model, "load"):
        model.load(str(source_file.parent))
    inputs, outputs = (describe_declaration(model, attribute) for attribute in ("inputs", "outputs"))
    metadata = create_metadata("python", inputs, outputs, checked=True)
    return LoadedModel(model.predict, {**metadata, "declares_outputs": True})


def describe_declaration(model: Any, attribute: str) -> Metadata:
    """A class may use the attribute for something else, so only a dict of tuples is a declaration."""
    declaration = getattr(model, attribute, None)
    if not isinstance(declaration, dict) or not all(isinstance(value, tuple) for value in declaration.values()):
        return []
    return [describe_tensor(name, *value) for name, value in declaration.items()]


def decode_text(array: Array) -> Array:
    if not array.dtype.hasobject:
        return array
    return np.array([element.decode() for element in array.flat], object).reshape(array.shape)


def select_single_input(inputs: Tensors) -> Array:
    if len(inputs) != 1:
        raise ValueError(f"the request has the inputs {list(inputs)}; expected one")
    return decode_text(next(iter(inputs.values())))


def create_features(
    inputs: Tensors, column_names: Sequence[str], column_count: int | None, categories: Categories | None = None
) -> Any:
    """Takes one matrix of any name, or an input for each of `column_names`.

    Returns a matrix of numbers and codes if there are `categories`, and otherwise a data frame if there are names.
    """
    by_column = bool(column_names) and (len(inputs) > 1 or list(inputs) == list(column_names))
    if by_column:
        columns = {name: decode_text(inputs[name]) for name in column_names}
        for name, column in columns.items():
            if column.ndim == 0 or column.size != len(column):
                raise ValueError(f"input '{name}' has shape {list(column.shape)}; expected one value for each row")
        if categories is not None:
            return categories.encode_columns([column.reshape(-1) for column in columns.values()])
        import pandas

        return pandas.DataFrame({name: column.reshape(-1) for name, column in columns.items()})
    matrix = select_single_input(inputs)
    if column_count is not None and (matrix.ndim != 2 or matrix.shape[1] != column_count):
        raise ValueError(f"the input has shape {list(matrix.shape)}; expected [rows, {column_count}]")
    if categories is not None:
        return categories.encode_columns(list(matrix.T)) if categories.values_by_index else matrix
    if column_names:
        import pandas

        return pandas.DataFrame(matrix, columns=column_names)
    return matrix


def describe_matrix(column_count: int | None) -> Metadata:
    return [] if column_count is None else [describe_tensor("input", "FP32", [-1, column_count])]


def describe_outputs(predict: Callable[[], Mapping[str, Any]]) -> Metadata:
    """Returns the outputs of a probe request with one row, or none if the model rejects that row."""
    try:
        outputs = {name: np.asarray(value) for name, value in predict().items()}
    except (ValueError, TypeError, AttributeError):
        return []
    return [describe_tensor(name, get_datatype(array.dtype), [-1, *array.shape[1:]]) for name, array in outputs.items()]


def convert_to_dense(value: Any) -> Any:
    return value.toarray() if hasattr(value, "toarray") else value


def create_tabular_model(
    platform: str,
    methods: Mapping[str, Callable[[Any], Any]],
    column_names: Sequence[str],
    column_count: int | None,
    categories: Categories | None,
) -> LoadedModel:
    """Each of `methods` computes the output of its name."""

    def compute_outputs(inputs: Tensors, names: Sequence[str]) -> dict[str, Any]:
        for name in names:
            if name not in methods:
                raise ValueError(f"the model has no output '{name}'; it has {list(methods)}")
        features = create_features(inputs, column_names, column_count, categories)
        return {name: convert_to_dense(methods[name](features)) for name in names or methods}

    outputs = describe_outputs(lambda: compute_outputs(Tensors(input=np.zeros((1, column_count or 1), np.float32)), []))
    return LoadedModel(
        lambda inputs, context: compute_outputs(inputs, context.output_names),
        create_metadata(platform, describe_matrix(column_count), outputs),
    )


def load_pickle(file: Path) -> LoadedModel:
    sys.path.insert(1, str(file.parent))
    if importlib.util.find_spec("joblib"):
        from joblib import load
    else:
        from pickle import load
    with file.open("rb") as stream:
        estimator = load(stream)
    if hasattr(estimator, "inplace_predict"):
        return wrap_xgboost(estimator)
    if hasattr(estimator, "pandas_categorical"):
        return wrap_lightgbm(estimator)
    methods = {name: getattr(estimator, name) for name in ("predict", "predict_proba") if hasattr(estimator, name)}
    if not methods and hasattr(estimator, "transform"):
        methods = {"transform": estimator.transform}
    if not methods:
        raise TypeError(f"the file holds a {type(estimator).__name__}, which has neither predict nor transform")
    column_names = list(getattr(estimator, "feature_names_in_", [])) if importlib.util.find_spec("pandas") else []
    column_count, categories = getattr(estimator, "n_features_in_", None), read_estimator_categories(estimator)
    return create_tabular_model(
        "sklearn", methods, column_names, column_count, categories if categories.values_by_index else None
    )


def load_xgboost(file: Path) -> LoadedModel:
    import xgboost

    return wrap_xgboost(xgboost.Booster(model_file=bytearray(file.read_bytes())))


def wrap_xgboost(booster: Any) -> LoadedModel:
    import xgboost

    booster.set_param({"nthread": int(os.environ["MODELPOOL_THREADS"])})
    linear = '"name":"gblinear"' in booster.save_config()
    column_names, categories = booster.feature_names or [], read_xgboost_categories(booster)
    # XGBoost's check of the names would need a data frame for each request.
    booster.feature_names = None
    # After early stopping, the estimator that has saved the model predicts with the trees up to the best iteration.
    best_iteration = booster.attr("best_iteration") if booster.attr("scikit_learn") else None
    iteration_range = (0, 0 if best_iteration is None else int(best_iteration) + 1)

    def predict(features: Array) -> Any:
        if linear:
            return booster.predict(xgboost.DMatrix(features))
        return booster.inplace_predict(features, iteration_range=iteration_range)

    return create_tabular_model("xgboost", {"predict": predict}, column_names, booster.num_features(), categories)


def load_lightgbm(file: Path) -> LoadedModel:
    import lightgbm

    return wrap_lightgbm(lightgbm.Booster(model_str=file.read_text()))


def wrap_lightgbm(booster: Any) -> LoadedModel:
    categories = read_lightgbm_categories(booster)
    return create_tabular_model(
        "lightgbm", {"predict": booster.predict}, booster.feature_name(), booster.num_feature(), categories
    )


def name_outputs(result: Any, name: str) -> dict[str, Any]:
    """Flattens a dict or a tuple of outputs."""
    if isinstance(result, dict):
        return {str(key): value for key, value in result.items()}
    if isinstance(result, tuple):
        return {f"{name}_{index}": value for index, value in enumerate(result)}
    return {name: result}


def load_torchscript(file: Path) -> LoadedModel:
    import torch

    module = torch.jit.load(io.BytesIO(file.read_bytes()), map_location="cpu").eval()
    arguments = module.forward.schema.arguments[1:]
    names = [argument.name for argument in arguments]

    def predict(inputs: Tensors, _: Context) -> dict[str, Any]:
        tensors = {name: torch.from_numpy(array) for name, array in inputs.items() if not array.dtype.hasobject}
        if len(tensors) < len(inputs):
            raise ValueError("an input has the datatype BYTES; expected numbers")
        try:
            with torch.inference_mode():
                # The names of a traced module's arguments are often not the author's.
                result = module(**tensors) if set(tensors) <= set(names) else module(*order_by_index(tensors))
        except RuntimeError as error:
            # PyTorch reports a wrong shape, datatype or number of arguments in this way, after its own traceback.
            raise ValueError(str(error).strip().rpartition("\nRuntimeError: ")[2]) from error
        outputs = name_outputs(tuple(result) if isinstance(result, list) else result, "output")
        return {name: value.numpy() if torch.is_tensor(value) else value for name, value in outputs.items()}

    def order_by_index(tensors: dict[str, Any]) -> list[Any]:
        indexes = {name.rpartition("_")[2]: tensor for name, tensor in tensors.items()}
        if len(tensors) == 1:
            return list(tensors.values())
        if set(indexes) != {str(index) for index in range(len(tensors))}:
            raise ValueError(f"the request has the inputs {list(tensors)}; expected {names}, or input_0, input_1, ...")
        return [indexes[str(index)] for index in range(len(tensors))]

    inputs = [describe_tensor(argument.name, "FP32") for argument in arguments if not argument.has_default_value()]
    return LoadedModel(predict, create_metadata("torchscript", inputs, []))


def describe_mlflow_schema(schema: Any, default_name: str) -> Metadata:
    if schema is None:
        return []
    if schema.is_tensor_spec():
        return [describe_tensor(entry.name or default_name, entry.type, entry.shape) for entry in schema.inputs]
    try:
        return [describe_tensor(entry.name or default_name, entry.type.to_numpy(), [-1]) for entry in schema.inputs]
    except (AttributeError, TypeError):
        # The column holds objects, arrays or times.
        return []


def load_mlflow(descriptor_file: Path) -> LoadedModel:
    # A worker sends nothing to a network.
    os.environ["MLFLOW_DISABLE_TELEMETRY"] = "true"
    import mlflow.pyfunc
    import pandas

    model = mlflow.pyfunc.load_model(str(descriptor_file.parent))
    schema = model.metadata.get_input_schema()
    named = schema is not None and schema.has_input_names()
    parameter_names = [parameter.name for parameter in model.metadata.get_params_schema() or []]

    def convert_inputs(inputs: Tensors) -> Any:
        if named and not schema.is_tensor_spec():
            given_names = [entry.name for entry in schema.inputs if entry.required or entry.name in inputs]
            return create_features(inputs, given_names, None)
        if named or len(inputs) > 1:
            return {name: decode_text(array) for name, array in inputs.items()}
        array = select_single_input(inputs)
        if schema is not None and schema.is_tensor_spec() and array.dtype.kind == "f":
            return array.astype(schema.inputs[0].type) if schema.inputs[0].type.kind == "f" else array
        return array if schema is None or schema.is_tensor_spec() else pandas.DataFrame(array)

    def predict(inputs: Tensors, context: Context) -> dict[str, Any]:
        parameters = {name: context.parameters[name] for name in parameter_names if name in context.parameters}
        try:
            result = model.predict(convert_inputs(inputs), params=parameters or None)
        except mlflow.MlflowException as error:
            if error.error_code == "INVALID_PARAMETER_VALUE" or "enforce schema" in error.message:
                raise ValueError(error.message.rpartition("Error: ")[2]) from error
            raise
        if isinstance(result, pandas.DataFrame):
            return {str(name): result[name].to_numpy() for name in result.columns}
        return name_outputs(result, "predict")

    inputs = describe_mlflow_schema(schema, "input")
    output_schema = model.metadata.get_output_schema()
    outputs = describe_mlflow_schema(output_schema, "predict") if output_schema and len(output_schema) == 1 else []
    return LoadedModel(
        predict, create_metadata("mlflow", inputs, [] if output_schema and output_schema.has_input_names() else outputs)
    )


def load_triton(configuration_file: Path) -> LoadedModel:
    from modelpool import triton

    return triton.load_model(configuration_file)


LOADERS: dict[str, Callable[[Path], LoadedModel]] = {
    "python_class": load_class,
    "pickle": load_pickle,
    "xgboost": load_xgboost,
    "lightgbm": load_lightgbm,
    "torchscript": load_torchscript,
    "mlflow": load_mlflow,
    "triton": load_triton,
}

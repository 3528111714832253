"""Loads each format of model. A library is imported only by the format that needs it."""

from __future__ import annotations

import functools
import hashlib
import importlib.machinery
import importlib.util
import json
import math
import os
import re
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from modelpool.categories import Categories, read_xgboost_categories
from modelpool.context import Context
from modelpool.estimators import (
    get_column_names,
    inspect_model,
    is_booster_estimator,
    is_instance,
    passes_array_to_booster,
)
from modelpool.lightgbm_categories import read_lightgbm_categories
from modelpool.old_imports import find_fil_difference, reject_fil_request
from modelpool.tables import call_with_frame, convert_outputs, create_matrix, select_matrix
from modelpool.tensors import Array, Tensors, describe_tensor, get_datatype, get_dtype

MAX_LISTED_COLUMNS_LENGTH = 200

# The release that has saved an XGBoost model is the last entry of the file, in JSON or in UBJSON.
XGBOOST_VERSION_PATTERN = re.compile(rb'version(?:"\s*:\s*\[\s*(\d+)\s*,\s*(\d+)|\[#L.{8}i(.)i(.))', re.DOTALL)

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


class Table(NamedTuple):
    """The columns that a model takes. A name or count that it does not record is absent."""

    column_names: Sequence[str]
    column_count: int | None
    needs_fp64: bool
    has_text: bool


def describe_table(table: Table) -> Metadata:
    if table.column_count is None:
        return []
    inputs = [describe_tensor("input", "FP64" if table.needs_fp64 else "FP32", [-1, table.column_count])]
    default_names = [f"Column_{index}" for index in range(table.column_count)]
    if len(table.column_names) < 2 or list(table.column_names) == default_names:
        return inputs
    # The meaning of a matrix depends on the order of the columns. Clients do not see this entry, but a rollout compares it.
    names = ", ".join(table.column_names)
    if len(names) > MAX_LISTED_COLUMNS_LENGTH:
        names = f"{names[:MAX_LISTED_COLUMNS_LENGTH]} ... ({hashlib.sha256(names.encode()).hexdigest()[:16]})"
    return [*inputs, {**inputs[0], "name": f"matrix of the columns {names}", "optional": True}]


def create_tabular_model(platform: str, methods: Mapping[str, Callable[[Tensors], Any]], table: Table) -> LoadedModel:
    """Each of `methods` computes the output of its name, or a list of arrays with one for each target."""

    def compute_outputs(inputs: Tensors, names: Sequence[str]) -> dict[str, Array]:
        method_names = {name if name in methods else name.rpartition("_")[0] for name in names}
        outputs = {}
        for name, method in methods.items():
            if name in method_names or not (names and method_names <= methods.keys()):
                result = method(inputs)
                has_targets = (
                    name == "predict_proba" and isinstance(result, list) and all(np.ndim(each) == 2 for each in result)
                )
                outputs.update(
                    {f"{name}_{index}": each for index, each in enumerate(result)} if has_targets else {name: result}
                )
        return convert_outputs(outputs, names)

    def describe_outputs(dtype: np.dtype[Any]) -> Metadata:
        """Returns the outputs of a request with one row, or none if the model rejects zeros and missing values."""
        for value in [0] if table.has_text else [0, math.nan]:
            try:
                outputs = compute_outputs(Tensors(input=np.full((1, table.column_count or 1), value, dtype)), [])
                return [
                    describe_tensor(name, get_datatype(each.dtype), [-1, *each.shape[1:]])
                    for name, each in outputs.items()
                ]
            except Exception as error:
                print(f"the model rejects a generated row of the value {value}: {error!r:.200}", file=sys.stderr)
        return []

    outputs = describe_outputs(get_dtype("FP64" if table.needs_fp64 else "FP32"))
    # Some models, such as KMeans, take only the dtype on which they were fitted.
    wide_outputs = [] if outputs or table.needs_fp64 else describe_outputs(get_dtype("FP64"))

    def predict(inputs: Tensors, context: Context) -> dict[str, Array]:
        if wide_outputs:
            inputs = Tensors(
                {name: each.astype(np.float64) if each.dtype == np.float32 else each for name, each in inputs.items()}
            )
        return compute_outputs(inputs, context.output_names)

    return LoadedModel(predict, create_metadata(platform, describe_table(table), outputs or wide_outputs))


def load_pickle(file: Path) -> LoadedModel:
    sys.path.insert(1, str(file.parent))
    if importlib.util.find_spec("joblib"):
        from joblib import load
    else:
        from pickle import load
    with file.open("rb") as stream:
        estimator = load(stream)
    if is_instance(estimator, "xgboost", "Booster"):
        return wrap_xgboost(estimator)
    if is_instance(estimator, "lightgbm", "Booster"):
        return wrap_lightgbm(estimator)
    return wrap_estimator(estimator)


def wrap_estimator(estimator: Any) -> LoadedModel:
    methods = {name: getattr(estimator, name) for name in ("predict", "predict_proba") if hasattr(estimator, name)}
    if not methods and hasattr(estimator, "transform"):
        methods = {"transform": estimator.transform}
    if not methods:
        raise TypeError(f"the file holds a {type(estimator).__name__}, which has neither predict nor transform")
    has_pandas = importlib.util.find_spec("pandas") is not None
    parts, column_names = inspect_model(estimator), get_column_names(estimator) if has_pandas else []
    column_count = getattr(estimator, "n_features_in_", None)
    if not column_names and has_pandas:
        # A wrapper may not record the names that it passes on.
        names = next((each.feature_names for each in parts.categories if len(each.feature_names) == column_count), [])
        if names and passes_array_to_booster(estimator, next(iter(methods.values())), len(names)):
            column_names = list(names)
    is_booster = is_booster_estimator(estimator)
    first_step = estimator.steps[0][1] if is_instance(estimator, "sklearn.pipeline", "Pipeline") else estimator
    takes_documents = hasattr(first_step, "build_analyzer")

    def call_method(method: Callable[[Any], Any], inputs: Tensors) -> Any:
        """Each method gets its own copy of the inputs, because a step may change them in place."""
        if is_booster and parts.categories:
            return method(create_matrix(inputs, column_names, estimator.n_features_in_, parts.categories[0]))
        if column_names:
            return call_with_frame(method, inputs, column_names, parts.categories)
        if len(inputs) > 1 and column_count is None and has_pandas:
            # A transformer of the user's own often records nothing about its columns.
            return call_with_frame(method, inputs, parts.order_names(list(inputs)), parts.categories)
        matrix = select_matrix(inputs, column_count).copy()
        return method(matrix.reshape(-1) if takes_documents and matrix.shape[1:] == (1,) else matrix)

    has_text = any(values.has_text for each in parts.categories for values in each.lists)
    return create_tabular_model(
        "sklearn",
        {name: functools.partial(call_method, method) for name, method in methods.items()},
        Table(column_names, column_count, parts.needs_fp64, has_text),
    )


def wrap_booster(
    platform: str,
    predict: Callable[[Array], Any],
    names: Sequence[str],
    column_count: int,
    categories: Categories,
    fil_difference: str | None,
) -> LoadedModel:
    def predict_inputs(inputs: Tensors) -> Any:
        reject_fil_request(inputs, fil_difference)
        return predict(create_matrix(inputs, names, column_count, categories))

    return create_tabular_model(
        platform,
        {"predict": predict_inputs},
        Table(names, column_count, categories.needs_fp64, any(each.has_text for each in categories.lists)),
    )


def load_xgboost(file: Path) -> LoadedModel:
    import xgboost

    contents = bytearray(file.read_bytes())
    match = XGBOOST_VERSION_PATTERN.search(contents[-100:])
    version = [] if match is None else [int(match[1]), int(match[2])] if match[1] else [match[3][0], match[4][0]]
    return wrap_xgboost(xgboost.Booster(model_file=contents), version)


def wrap_xgboost(booster: Any, version: Sequence[int] = ()) -> LoadedModel:
    import xgboost

    booster.set_param({"nthread": int(os.environ["MODELPOOL_THREADS"])})
    linear = '"name":"gblinear"' in booster.save_config()
    column_names = booster.feature_names or []
    categories = read_xgboost_categories(booster, version)
    # XGBoost's check of the names would need a data frame for each request.
    booster.feature_names = None
    # After early stopping, the estimator that has saved the model predicts with the trees up to the best iteration.
    best_iteration = booster.attr("best_iteration") if booster.attr("scikit_learn") else None
    iteration_range = (0, 0 if best_iteration is None else int(best_iteration) + 1)

    def predict(features: Array) -> Any:
        if linear:
            return booster.predict(xgboost.DMatrix(features))
        return booster.inplace_predict(features, iteration_range=iteration_range)

    objective = json.loads(booster.save_config())["learner"]["objective"]["name"]
    skips_trees = not linear and 0 < iteration_range[1] < booster.num_boosted_rounds()
    difference = find_fil_difference(objective, categories, skips_trees)
    return wrap_booster("xgboost", predict, column_names, booster.num_features(), categories, difference)


def load_lightgbm(file: Path) -> LoadedModel:
    import lightgbm

    return wrap_lightgbm(lightgbm.Booster(model_str=file.read_text()))


def wrap_lightgbm(booster: Any) -> LoadedModel:
    def predict(features: Array) -> Any:
        # LightGBM rounds a matrix of integers to float32. A model that was fitted on a data frame has seen them exactly.
        is_exact = booster.pandas_categorical is not None and features.dtype.kind in "iu"
        return booster.predict(features.astype(np.float64) if is_exact else features)

    categories = read_lightgbm_categories(booster)
    objective = re.search(r"^objective=(\S+)", booster.model_to_string(num_iteration=1), re.MULTILINE)
    difference = find_fil_difference(objective[1] if objective else "", categories)
    return wrap_booster("lightgbm", predict, booster.feature_name(), booster.num_feature(), categories, difference)


def load_torchscript(file: Path) -> LoadedModel:
    from modelpool import torchscript

    return torchscript.load_model(file)


def load_mlflow(descriptor_file: Path) -> LoadedModel:
    # A worker sends nothing to a network.
    os.environ["MLFLOW_DISABLE_TELEMETRY"] = "true"
    from modelpool import mlflow_models

    return mlflow_models.load_model(descriptor_file)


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

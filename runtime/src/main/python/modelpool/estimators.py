"""Finds out which columns a fitted model takes, also if it wraps other models."""

from __future__ import annotations

import contextlib
import functools
import gc
import sys
import types
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from modelpool.categories import Categories, needs_fp64, read_xgboost_categories
from modelpool.lightgbm_categories import read_lightgbm_categories

# These lead from a model to the whole interpreter.
CODE_TYPES = (type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, types.FrameType)


class ModelParts(NamedTuple):
    """What the objects within a model have recorded of their training data."""

    categories: list[Categories]
    name_lists: list[list[str]]
    needs_fp64: bool

    def order_names(self, names: Sequence[str]) -> list[str]:
        """Returns `names` in the order in which a part of the model has seen them, or else unchanged."""
        name_set = set(names)
        ordered_lists = ([name for name in each if name in name_set] for each in self.name_lists)
        return next((each for each in ordered_lists if len(each) == len(names)), list(names))


def is_instance(value: Any, module_name: str, class_name: str) -> bool:
    """Imports nothing."""
    return module_name in sys.modules and issubclass(type(value), getattr(sys.modules[module_name], class_name))


def is_booster_estimator(model: Any) -> bool:
    return is_instance(model, "xgboost", "XGBModel") or is_instance(model, "lightgbm", "LGBMModel")


def list_objects(model: Any) -> list[Any]:
    """Returns `model` and the containers and objects that it refers to, the nearest first."""
    objects, known_ids = [model], {id(model)}
    for parent in objects:
        for child in gc.get_referents(parent):
            if gc.is_tracked(child) and id(child) not in known_ids and not issubclass(type(child), CODE_TYPES):
                known_ids.add(id(child))
                objects.append(child)
    return objects


def inspect_model(model: Any) -> ModelParts:
    categories, name_lists, has_wide_encoder = [], [], False
    for part in list_objects(model):
        is_xgboost = is_instance(part, "xgboost", "Booster")
        if is_xgboost or is_instance(part, "lightgbm", "Booster"):
            name_lists.append((part.feature_names or []) if is_xgboost else part.feature_name())
            try:
                categories.append(read_xgboost_categories(part) if is_xgboost else read_lightgbm_categories(part))
            except ValueError as error:
                # A wrapper may create the category columns itself. If it does not, the booster rejects each request.
                if part is model or is_booster_estimator(model):
                    raise
                print(f"the categories of a booster within the model cannot be read: {error}", file=sys.stderr)
        elif is_instance(part, "sklearn.base", "BaseEstimator"):
            names = vars(part).get("feature_names_in_")
            name_lists.append([] if names is None else list(names))
            if type(part).__module__.startswith("sklearn."):
                has_wide_encoder |= any(needs_fp64(values.tolist()) for values in vars(part).get("categories_", []))
    is_wide = has_wide_encoder or any(each.needs_fp64 for each in categories)
    # The boosters of a cross-validation have the same columns.
    distinct = {
        repr((each.feature_names, [values.values for values in each.lists])): each for each in categories if each.lists
    }
    return ModelParts(list(distinct.values()), [names for names in name_lists if names], is_wide)


def get_column_names(model: Any) -> list[str]:
    """Returns the columns of the data frame on which `model` was fitted, or none if it does not record them."""
    if is_instance(model, "xgboost", "Booster"):
        return list(model.feature_names or [])
    if is_instance(model, "lightgbm", "Booster"):
        return list(model.feature_name()) if model.pandas_categorical is not None else []
    if is_instance(model, "lightgbm", "LGBMModel") and not hasattr(model, "feature_names_in_"):
        return get_column_names(model.booster_)
    names = getattr(model, "feature_names_in_", None)
    return [] if names is None else [str(name) for name in names]


def passes_array_to_booster(model: Any, method: Callable[[Any], Any], column_count: int) -> bool:
    """Returns whether a booster within `model` gets an array if `method` gets one, and none gets a data frame.

    A model that builds its booster's data frame itself may take other columns, or take them in another order.
    """
    arguments = []

    def record_argument(predict: Callable[..., Any], data: Any, *others: Any, **keywords: Any) -> Any:
        arguments.append(data)
        return predict(data, *others, **keywords)

    with contextlib.ExitStack() as stack, contextlib.suppress(Exception):
        for part in list_objects(model):
            for module_name, name in (("lightgbm", "predict"), ("xgboost", "inplace_predict")):
                if is_instance(part, module_name, "Booster"):
                    setattr(part, name, functools.partial(record_argument, getattr(part, name)))
                    stack.callback(delattr, part, name)
        method(np.zeros((1, column_count)))
    return bool(arguments) and all(isinstance(each, np.ndarray) for each in arguments)

"""XGBoost and LightGBM take the category columns of a data frame by value, but those of an array by code."""

from __future__ import annotations

import json
import math
import re
from typing import Any, NamedTuple

import numpy as np

from modelpool.tensors import Array


class Categories(NamedTuple):
    """The values of each category column in the order of their codes, by the column's index."""

    values_by_index: dict[int, list[Any]]
    rejects_unknown: bool = False

    def encode_columns(self, columns: list[Array]) -> Array:
        encoded = [
            self.encode_column(index, column) if index in self.values_by_index else column.astype(np.float64)
            for index, column in enumerate(columns)
        ]
        return np.stack(encoded, axis=1)

    def encode_column(self, index: int, column: Array) -> Array:
        values = self.values_by_index[index]
        if column.dtype.hasobject:
            values = [str(value) for value in values]
        elif any(isinstance(value, str) for value in values):
            raise ValueError(f"column {index} has categories such as {values[0]!r}; send each column as its own input")
        elif column.dtype.kind == "f":
            values = np.array(values, column.dtype).tolist()
        codes = {value: code for code, value in enumerate(values)}
        elements = column.tolist()
        for element in elements if self.rejects_unknown else []:
            if element not in codes and not (isinstance(element, float) and math.isnan(element)):
                raise ValueError(f"column {index} has the category {element!r}, which the model does not know")
        return np.array([codes.get(element, math.nan) for element in elements], np.float64)


NO_CATEGORIES = Categories({})


def read_xgboost_categories(booster: Any) -> Categories:
    """XGBoost stores them since version 3.1. An older model takes codes, also from a data frame."""
    if "c" not in (booster.feature_types or []):
        return NO_CATEGORIES
    trees = json.loads(booster.save_raw("json"))["learner"]["gradient_booster"]
    values_by_index = {}
    for index, column in enumerate(trees.get("gbtree", trees)["model"].get("cats", {}).get("enc", [])):
        values, offsets = column["values"], column.get("offsets")
        if offsets:
            text = bytes(value & 0xFF for value in values)
            values = [text[start:end].decode() for start, end in zip(offsets, offsets[1:])]  # noqa: RUF007 (Python 3.9)
        if values:
            values_by_index[index] = values
    return Categories(values_by_index, rejects_unknown=True)


def read_lightgbm_categories(booster: Any) -> Categories:
    value_lists = booster.pandas_categorical
    if not value_lists:
        return NO_CATEGORIES
    setting = re.search(r"^\[categorical_feature: ([\d,]+)]$", booster.model_to_string(), re.MULTILINE)
    indexes = sorted(map(int, setting[1].split(","))) if setting else []
    if len(indexes) != len(value_lists):
        raise ValueError(
            f"the model was fitted on {len(value_lists)} category columns, but names {len(indexes)} features as categorical,"
            " so their values cannot be mapped; write a class that passes it a data frame"
        )
    return Categories(dict(zip(indexes, value_lists)))


def read_estimator_categories(estimator: Any) -> Categories:
    """Returns those of an estimator of either library."""
    if hasattr(estimator, "get_booster"):
        return read_xgboost_categories(estimator.get_booster())
    booster = getattr(estimator, "booster_", None)
    return read_lightgbm_categories(booster) if hasattr(booster, "pandas_categorical") else NO_CATEGORIES

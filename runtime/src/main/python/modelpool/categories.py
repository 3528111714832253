"""XGBoost and LightGBM take the category columns of a data frame by value, but those of an array by code."""

from __future__ import annotations

import json
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Optional

import numpy as np

from modelpool.tensors import Array

# The code of a value that is neither missing nor a category.
UNKNOWN_CODE = -1

# The `type` of a numeric column in XGBoost's list of categories.
XGBOOST_DTYPES = dict(enumerate(["int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "uint64"], 9))

# A request's values for each feature of a booster, or None for one that an earlier step of the model computes.
Columns = Sequence[Optional[Array]]  # noqa: UP045 (Python 3.9)


def parse_number(text: str) -> float | None:
    for number_type in (int, float):
        try:
            return number_type(text)
        except ValueError:
            continue
    return None


def get_exact_limit(dtype: np.dtype[Any]) -> float:
    """Returns the magnitude from which a value of the floating-point `dtype` may be a rounded integer."""
    return 2.0**8 if dtype.name == "bfloat16" else 2.0 ** (np.finfo(dtype).nmant + 1)


def needs_fp64(values: Sequence[Any]) -> bool:
    """Returns whether FP32 cannot identify one of the numbers among `values`."""
    numbers = np.array([value for value in values if isinstance(value, (int, float))], np.float64)
    numbers = numbers[np.isfinite(numbers)]
    return bool(
        (np.abs(numbers) >= get_exact_limit(np.dtype(np.float32))).any()
        or (numbers.astype(np.float32) != numbers).any()
    )


class CategoryList:
    """The values of one category column, in the order of their codes."""

    def __init__(self, values: list[Any], dtype: str | None = None) -> None:
        self.values = values
        self.dtype = dtype
        self.has_text = any(isinstance(value, str) for value in values)
        self.codes = {value: code for code, value in enumerate(values)}
        self.codes_by_text = {str(value): code for code, value in enumerate(values)}
        self.has_fractions = any(isinstance(value, float) and not value.is_integer() for value in values)

    def accepts_datatype(self, column: Array) -> bool:
        return not self.has_text or column.dtype.hasobject or bool(np.isnan(column).all())

    def encode_column(self, label: str, column: Array) -> Array:
        """Returns the codes, with NaN for a missing value."""
        if not self.accepts_datatype(column):
            raise ValueError(
                f"column {label} has categories such as {self.values[0]!r}; send each column as its own input"
            )
        if column.dtype.hasobject:
            return np.array([self.encode_text(text) for text in column.tolist()], np.float64)
        codes = self.codes if column.dtype.kind in "biu" else self.select_floating_point_codes(label, column)
        elements = column.tolist()
        return np.array(
            [math.nan if math.isnan(each) else codes.get(each, UNKNOWN_CODE) for each in elements], np.float64
        )

    def encode_text(self, text: str) -> float:
        if text in self.codes_by_text:
            return self.codes_by_text[text]
        number = None if self.has_text else parse_number(text)
        if not text or (isinstance(number, float) and math.isnan(number)):
            return math.nan
        return self.codes.get(number, UNKNOWN_CODE)

    def select_floating_point_codes(self, label: str, column: Array) -> dict[Any, int]:
        """Returns the codes by the values in the column's dtype, unless that could confuse two values."""
        if not self.has_fractions:
            codes, is_ambiguous = self.codes, (np.abs(column) >= get_exact_limit(column.dtype)).any()
        else:
            codes = {value: code for code, value in enumerate(np.array(self.values, column.dtype).tolist())}
            is_ambiguous = np.bool_(len(codes) < len(self.values))
        if is_ambiguous:
            raise ValueError(
                f"column {label} has categories that {column.dtype} cannot tell apart;"
                " send FP64, or each column as its own input, with INT64 for large integers"
            )
        return codes

    def create_categorical(self, label: str, column: Array) -> Any:
        """Returns a column for a data frame. Unknown values are kept, because a step of the model may replace them."""
        import pandas

        codes = self.encode_column(label, column)
        is_unknown = codes == UNKNOWN_CODE
        unknown_values, unknown_codes = np.unique(column[is_unknown], return_inverse=True)
        codes[is_unknown] = len(self.values) + unknown_codes
        index = pandas.Index(self.values + unknown_values.tolist(), None if unknown_values.size else self.dtype)
        return pandas.Categorical.from_codes(np.nan_to_num(codes, nan=-1).astype(np.int64), index)


class Categories(NamedTuple):
    """The category columns of one booster. `locate_lists` returns the index of the feature of each of `lists`."""

    feature_names: Sequence[str]
    lists: Sequence[CategoryList]
    locate_lists: Callable[[Columns], Sequence[int]]
    rejects_unknown: bool = False

    # Whether a feature has categories that FP32 cannot identify.
    needs_fp64: bool = False

    def encode_columns(self, columns: list[Array]) -> Array:
        encoded = list(columns)
        for index, category_list in zip(self.locate_lists(columns), self.lists):
            label = repr(self.feature_names[index]) if self.feature_names else str(index)
            encoded[index] = codes = category_list.encode_column(label, columns[index])
            is_unknown = codes == UNKNOWN_CODE
            if self.rejects_unknown and is_unknown.any():
                value = columns[index][is_unknown].tolist()[0]
                raise ValueError(f"column {label} has the category {value!r}, which the model does not know")
            codes[is_unknown] = math.nan
        return np.stack([column.astype(np.float64) for column in encoded], axis=1)

    def convert_columns(self, columns: dict[str, Array]) -> dict[str, Any]:
        """Returns those of a request's `columns` that are category columns of this booster, for a data frame."""
        names = [self.find_column_name(feature_name, columns) for feature_name in self.feature_names]
        indexes = self.locate_lists([None if name is None else columns[name] for name in names]) if names else []
        pairs = [(names[index], category_list) for index, category_list in zip(indexes, self.lists)]
        return {name: each.create_categorical(repr(name), columns[name]) for name, each in pairs if name is not None}

    @staticmethod
    def find_column_name(feature_name: str, columns: dict[str, Array]) -> str | None:
        """A ColumnTransformer puts the name of its step before that of a column, and LightGBM replaces spaces."""
        if feature_name in columns:
            return feature_name
        names = [
            name for name in columns if f"__{feature_name}".replace(" ", "_").endswith(f"__{name}".replace(" ", "_"))
        ]
        return max(names, key=len, default=None)


NO_CATEGORIES = Categories([], [], lambda _: [])


def read_xgboost_categories(booster: Any, version: Sequence[int] = ()) -> Categories:
    """XGBoost stores them since version 3.1. An older model takes codes, also from a data frame.

    `version` is that of the release that has saved the model, if that may not be the installed one.
    """
    if "c" not in (booster.feature_types or []):
        return NO_CATEGORIES
    model = json.loads(booster.save_raw("json"))
    trees = model["learner"]["gradient_booster"]
    lists_by_index = {}
    for index, column in enumerate(trees.get("gbtree", trees)["model"].get("cats", {}).get("enc", [])):
        values, offsets = column["values"], column.get("offsets")
        dtype = XGBOOST_DTYPES.get(column.get("type"))
        if offsets:
            values = decode_xgboost_texts(bytes(value & 0xFF for value in values), offsets, version or model["version"])
        elif dtype:
            # The file has an unsigned value as the signed one with the same bits.
            values = np.array(values, np.int64).astype(dtype).tolist()
        if values:
            lists_by_index[index] = CategoryList(values, dtype)
    lists, indexes = list(lists_by_index.values()), list(lists_by_index)
    is_wide = any(needs_fp64(each.values) for each in lists)
    return Categories(booster.feature_names or [], lists, lambda _: indexes, rejects_unknown=True, needs_fp64=is_wide)


def decode_xgboost_texts(contents: bytes, offsets: list[int], version: Sequence[int]) -> list[str]:
    error = ValueError(
        "the model has categories with characters beyond ASCII, which its release of XGBoost has not saved in full;"
        " train it with the newest release"
    )
    # That release counts the characters of each category, and stores only as many bytes.
    if list(version[:2]) == [3, 1] and not contents.isascii():
        raise error
    try:
        return [contents[start:end].decode() for start, end in zip(offsets, offsets[1:])]  # noqa: RUF007 (Python 3.9)
    except UnicodeDecodeError:
        raise error from None

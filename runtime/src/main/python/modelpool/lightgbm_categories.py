"""Finds the category columns of a LightGBM model (journal/python-adapter-answers.md).

The model has a list of values for each category column of its data frame, in their order, but not their indexes. Its
categorical features are only a hint: an ordered category column is not one, and a column of plain integers may be. So an
assignment of lists to features must agree with the ranges that the model has recorded, and with the request's values.
"""

from __future__ import annotations

import functools
import math
import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from modelpool.categories import (
    NO_CATEGORIES,
    UNKNOWN_CODE,
    Categories,
    CategoryList,
    Columns,
    needs_fp64,
    parse_number,
)
from modelpool.tensors import Array

# For each list, the indexes of the features that it has in any assignment. Empty if there is no assignment.
Options = list[list[int]]


class Feature(NamedTuple):
    """`minimum` and `maximum` are those of the training data, with codes for categories. They are NaN if it is unused."""

    is_categorical: bool
    minimum: float
    maximum: float

    def could_have_codes(self, code_count: int) -> bool:
        bounds = (self.minimum, self.maximum)
        return math.isnan(self.minimum) or all(bound.is_integer() and 0 <= bound < code_count for bound in bounds)

    def has_all_codes(self, code_count: int) -> bool:
        return self.is_categorical or (self.minimum, self.maximum) == (0, code_count - 1)

    def find_outliers(self, column: Array) -> Array:
        """Returns a mask of the values outside the range."""
        numbers = column.astype(np.float64)
        return (numbers < self.minimum) | (numbers > self.maximum)


def parse_feature(text: str, is_listed: bool) -> Feature:
    """`text` is `none`, `[MINIMUM:MAXIMUM]` or a list of categories, in which -1 stands for a missing value."""
    if text.startswith("["):
        return Feature(is_listed, *map(float, text[1:-1].split(":")))
    codes = [] if text == "none" else [float(code) for code in text.split(":") if code != "-1"]
    return Feature(is_listed or text != "none", 0.0 if codes else math.nan, max(codes, default=math.nan))


def find_options(
    options: Options, can_assign: Callable[[int, int], bool], can_be_plain: Callable[[int], bool]
) -> Options:
    """Returns the part of `options` that assignments use which keep the lists' order, and meet both conditions.

    `can_assign` takes the index of a list and that of a feature, and `can_be_plain` that of a feature without a list.
    """
    indexes = sorted({index for each in options for index in each})
    allowed = [{index for index in each if can_assign(position, index)} for position, each in enumerate(options)]
    # How many lists the features before each of `indexes` can have.
    counts_before = [{0}]
    for index in indexes:
        counts = counts_before[-1]
        assigned = {count + 1 for count in counts if count < len(allowed) and index in allowed[count]}
        counts_before.append(assigned | counts if can_be_plain(index) else assigned)
    counts = counts_before.pop() & {len(options)}
    if not options or not counts:
        return []
    found: Options = [[] for _ in options]
    for index in reversed(indexes):
        earlier = counts_before.pop()
        assigned = {count - 1 for count in counts if count - 1 in earlier and index in allowed[count - 1]}
        for position in assigned:
            found[position].insert(0, index)
        counts = assigned | (counts & earlier) if can_be_plain(index) else assigned
    return found


def is_unique(options: Options) -> bool:
    return bool(options) and all(len(each) == 1 for each in options)


class ListLocator:
    def __init__(self, names: Sequence[str], features: list[Feature], lists: list[CategoryList]) -> None:
        self.names, self.features, self.lists = names, features, lists
        self.options = find_options(
            [list(range(len(features)))] * len(lists),
            lambda position, index: features[index].could_have_codes(len(lists[position].values)),
            lambda _: True,
        )
        if not self.options:
            raise ValueError(
                f"the model was fitted on {len(lists)} category columns, but fewer of its features have their codes;"
                " write a class that passes it a data frame"
            )
        # This is what LightGBM does by default with unordered category columns.
        self.default_indexes = [index for index, feature in enumerate(features) if feature.is_categorical]

    def locate_lists(self, columns: Columns) -> Sequence[int]:
        if is_unique(self.options):
            return [each[0] for each in self.options]
        text_indexes = [index for index, column in enumerate(columns) if column is not None and column.dtype.hasobject]
        if self.is_assignment(self.options, text_indexes):
            return text_indexes
        evidence = Evidence(self, columns)
        possible = find_options(self.options, evidence.has_datatype, evidence.is_numeric)
        if not possible:
            raise ValueError(
                f"the model has {len(self.lists)} category columns, whose values start with"
                f" {[each.values[:1] for each in self.lists]}; send each column as its own input, with text only for those"
            )
        # In these assignments, the request has no value that the training data lacked.
        familiar = find_options(possible, evidence.has_known_values, evidence.is_in_range)
        usual = self.select_usual(familiar, evidence.is_in_range)
        if self.is_assignment(possible, self.default_indexes):
            if self.is_assignment(familiar, self.default_indexes) and self.has_one_encoding(usual):
                return self.default_indexes
            if not familiar and not evidence.suggests_other_column(possible, self.default_indexes):
                return self.default_indexes
        elif familiar:
            for options in (familiar, usual):
                if self.has_one_encoding(options):
                    return [each[0] for each in options]
        elif is_unique(usual := self.select_usual(possible, evidence.is_numeric)):
            return [each[0] for each in usual]
        if is_unique(possible):
            return [each[0] for each in possible]
        names = [self.names[index] for index in sorted({index for each in possible if len(each) > 1 for index in each})]
        raise ValueError(
            f"the model does not record which of {names} are category columns, and these values do not show it;"
            " send each column as its own input, with BYTES for the category columns and for no other"
        )

    def select_usual(self, options: Options, can_be_plain: Callable[[int], bool]) -> Options:
        """Returns the assignments in which the training data had the first and last value of each ordered column."""
        return find_options(
            options,
            lambda position, index: self.features[index].has_all_codes(len(self.lists[position].values)),
            can_be_plain,
        )

    def is_assignment(self, options: Options, indexes: list[int]) -> bool:
        return (
            bool(options)
            and len(indexes) == len(options)
            and all(index in each for index, each in zip(indexes, options))
        )

    def has_one_encoding(self, options: Options) -> bool:
        """The feature of a list does not matter if each of its values is its own code."""
        return bool(options) and all(
            len(indexes) == 1 or all(value == code for code, value in enumerate(each.values))
            for indexes, each in zip(options, self.lists)
        )


class Evidence:
    """What the values of one request say about their features. A column that is not the request's contradicts nothing."""

    def __init__(self, locator: ListLocator, columns: Columns) -> None:
        self.features, self.lists, self.columns = locator.features, locator.lists, columns
        self.is_in_range = functools.cache(self.compute_is_in_range)

    def has_datatype(self, position: int, index: int) -> bool:
        column = self.columns[index]
        return column is None or self.lists[position].accepts_datatype(column)

    def is_numeric(self, index: int) -> bool:
        column = self.columns[index]
        return column is None or not column.dtype.hasobject or all(parse_number(text) is not None for text in column)

    def has_known_values(self, position: int, index: int) -> bool:
        column = self.columns[index]
        if column is None:
            return True
        try:
            return UNKNOWN_CODE not in self.lists[position].encode_column(str(index), column)
        except ValueError:
            # They may be rounded categories, which is reported if the column gets this list.
            return True

    def suggests_other_column(self, options: Options, indexes: list[int]) -> bool:
        """Returns whether a column outside `indexes` has a category that would exceed its range as a plain number."""
        pairs = [(position, index) for position, each in enumerate(options) for index in each if index not in indexes]
        for position, index in pairs:
            column = self.columns[index]
            if column is not None and not self.is_in_range(index):
                numbers = np.unique(column.astype(np.float64))
                outliers = numbers[self.features[index].find_outliers(numbers)]
                values = [value for value in self.lists[position].values if not isinstance(value, str)]
                if np.isin(outliers.astype(np.float32), np.array(values, np.float32)).any():
                    return True
        return False

    def compute_is_in_range(self, index: int) -> bool:
        column = self.columns[index]
        return column is None or (self.is_numeric(index) and not self.features[index].find_outliers(column).any())


def read_lightgbm_categories(booster: Any) -> Categories:
    text = booster.model_to_string(num_iteration=1)
    setting = re.search(r"^\[categorical_feature: ([\d,]+)]$", text, re.MULTILINE)
    listed_indexes = set(map(int, setting[1].split(","))) if setting else set()
    descriptions = re.findall(r"^feature_infos=(.*)$", text, re.MULTILINE)[0].split()
    features = [parse_feature(each, index in listed_indexes) for index, each in enumerate(descriptions)]
    lists = [CategoryList(list(values)) for values in normalize_lists(booster.pandas_categorical or [])]
    large_codes = [feature.maximum for feature in features if feature.is_categorical]
    is_wide = needs_fp64(large_codes) or any(needs_fp64(each.values) for each in lists)
    if not lists:
        return NO_CATEGORIES._replace(needs_fp64=is_wide)
    names = booster.feature_name()
    return Categories(names, lists, ListLocator(names, features, lists).locate_lists, needs_fp64=is_wide)


def normalize_lists(lists: list[list[Any]]) -> list[list[Any]]:
    """A pickle may have NumPy's scalars."""
    return [[value.item() if isinstance(value, np.generic) else value for value in values] for values in lists]

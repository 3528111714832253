"""Finds the category columns of a LightGBM model (journal/python-adapter-answers.md).

The model has a list of values for each category column of its data frame, in their order, but not their indexes. Its
categorical features are only a hint: an ordered category column is not one, and a column of plain integers may be. So an
assignment of lists to features follows from the ranges that the model has recorded, and from which inputs are text. A
request's values never select it, but a row that another assignment explains too is refused.
"""

from __future__ import annotations

import functools
import math
import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from modelpool.categories import NO_CATEGORIES, Categories, CategoryList, Columns, needs_fp64, parse_number
from modelpool.tensors import Array

MAX_CACHED_ASSIGNMENT_COUNT = 16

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


def is_assignment(options: Options, indexes: list[int]) -> bool:
    return (
        bool(options) and len(indexes) == len(options) and all(index in each for index, each in zip(indexes, options))
    )


def is_other_feature(excluded_index: int, _: int, index: int) -> bool:
    return index != excluded_index


def read_numbers(label: str, column: Array, category_list: CategoryList | None) -> Array:
    if category_list is not None:
        return category_list.encode_column(label, column)
    return np.array([parse_number(text) for text in column] if column.dtype.hasobject else column, np.float64)


class Assignment(NamedTuple):
    """The feature of each list. `alternatives` has the other features that the model's ranges allow for it.

    `readings` has, for the index of a feature, the other lists that it has in assignments which fit the ranges as well as
    this one does. None stands for no list.
    """

    indexes: list[int]
    alternatives: Options
    readings: dict[int, list[CategoryList | None]]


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
        self.get_assignment = functools.lru_cache(MAX_CACHED_ASSIGNMENT_COUNT)(self.select_assignment)

    def locate_lists(self, columns: Columns) -> Sequence[int]:
        assignment = self.get_assignment(tuple(None if each is None else each.dtype.hasobject for each in columns))
        for position, (index, alternatives) in enumerate(zip(assignment.indexes, assignment.alternatives)):
            self.reject_contradiction(self.lists[position], index, alternatives, columns)
        for index, readings in assignment.readings.items():
            column = columns[index]
            assigned = self.lists[assignment.indexes.index(index)] if index in assignment.indexes else None
            if column is not None and any(self.changes_value(index, column, assigned, each) for each in readings):
                raise self.create_error(set(assignment.readings))
        return assignment.indexes

    def select_assignment(self, text_flags: tuple[bool | None, ...]) -> Assignment:
        """`text_flags` says for each feature whether its input is `BYTES`. It is None for one that is not an input."""
        text_indexes = [index for index, is_text in enumerate(text_flags) if is_text]
        if is_assignment(self.options, text_indexes):
            return Assignment(text_indexes, [], {})
        options = find_options(
            self.options,
            lambda position, index: not self.lists[position].has_text or text_flags[index] is not False,
            lambda index: not text_flags[index],
        )
        if not options:
            # A matrix of text has numbers too, and NaN stands for a missing text.
            options, text_indexes = self.options, []
        if all(len(each) == 1 for each in options):
            return Assignment([each[0] for each in options], [], {})
        # By default, LightGBM's categorical features are the unordered category columns.
        indexes = [index for index, each in enumerate(self.features) if each.is_categorical or index in text_indexes]
        if is_assignment(options, indexes):
            alternatives = [[index for index in each if index not in indexes] for each in options]
            return Assignment(indexes, alternatives, self.list_readings(indexes, options, text_indexes))
        raise self.create_error({index for each in options if len(each) > 1 for index in each})

    def list_readings(
        self, indexes: list[int], options: Options, text_indexes: list[int]
    ) -> dict[int, list[CategoryList | None]]:
        """A feature fits a list as well as the one of `indexes` does if its range reaches as high a code."""

        def can_assign(position: int, index: int) -> bool:
            maximum = self.features[indexes[position]].maximum
            if math.isnan(self.features[index].maximum):
                return index in indexes
            return self.features[index].maximum >= (0 if math.isnan(maximum) else maximum)

        options = find_options(options, can_assign, lambda index: index not in text_indexes)
        readings: dict[int, list[CategoryList | None]] = {}
        for category_list, assigned_index, each in zip(self.lists, indexes, options):
            for index in set(each) - {assigned_index}:
                readings.setdefault(index, []).append(category_list)
        for index in set(indexes) - set(text_indexes):
            if find_options(options, functools.partial(is_other_feature, index), lambda each: each not in text_indexes):
                readings.setdefault(index, []).append(None)
        return readings

    def changes_value(
        self, index: int, column: Array, assigned: CategoryList | None, other: CategoryList | None
    ) -> bool:
        """Returns whether `column` has a value that the feature knows with the list `other`, and that `assigned` encodes differently."""
        if other is not None and not other.accepts_datatype(column):
            return False
        numbers = read_numbers(repr(self.names[index]), column, other)
        is_known = (numbers >= 0) & (numbers <= self.features[index].maximum)
        return bool((is_known & (numbers != read_numbers(repr(self.names[index]), column, assigned))).any())

    def reject_contradiction(
        self, category_list: CategoryList, index: int, alternatives: list[int], columns: Columns
    ) -> None:
        """Refuses a row that has no category at `index`, but has one at an alternative, outside that feature's range."""
        column = columns[index]
        if column is None or not alternatives or category_list.has_text or column.dtype.hasobject:
            return
        # A request may have rounded the categories.
        values = np.array([value for value in category_list.values if isinstance(value, (int, float))], np.float32)
        is_unknown = ~np.isin(column.astype(np.float32), values)
        for other_index in alternatives if is_unknown.any() else []:
            other = columns[other_index]
            if other is not None and not other.dtype.hasobject:
                is_category = np.isin(other.astype(np.float32), values)
                if (is_unknown & is_category & self.features[other_index].find_outliers(other)).any():
                    raise self.create_error({index, other_index})

    def create_error(self, indexes: set[int]) -> ValueError:
        return ValueError(
            f"the model does not record which of {[self.names[index] for index in sorted(indexes)]} are category columns;"
            " send each column as its own input, with BYTES for the category columns and for no other"
        )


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

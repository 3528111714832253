"""Turns the inputs of a request into the matrix or data frame that a library takes, and its results into outputs."""

from __future__ import annotations

import datetime
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

import numpy as np

from modelpool.categories import Categories
from modelpool.tensors import Array, Tensors, convert_to_array


def decode_text(array: Array) -> Array:
    if not array.dtype.hasobject:
        return array
    return np.array([element.decode() for element in array.flat], object).reshape(array.shape)


def select_single_input(inputs: Tensors) -> Array:
    if len(inputs) != 1:
        raise ValueError(f"the request has the inputs {list(inputs)}; expected one")
    return next(iter(inputs.values()))


def select_matrix(inputs: Tensors, column_count: int | None) -> Array:
    matrix = decode_text(select_single_input(inputs))
    if column_count is not None and (matrix.ndim != 2 or matrix.shape[1] != column_count):
        raise ValueError(f"the input has shape {list(matrix.shape)}; expected [rows, {column_count}]")
    return matrix


def has_named_inputs(inputs: Tensors, names: Sequence[str]) -> bool:
    """Returns False for a request with one matrix, which may have any name."""
    if len(inputs) != 1:
        return bool(names)
    [(name, array)] = inputs.items()
    is_matrix = len(names) > 1 and array.ndim == 2 and array.shape[1] == len(names)
    return not is_matrix and name in names


def order_inputs(inputs: Tensors, names: Sequence[str], optional_names: Collection[str] = ()) -> dict[str, Array]:
    """Returns `inputs` in the order of `names`."""
    unknown_names = inputs.keys() - set(names)
    if unknown_names:
        raise ValueError(f"the model has no input '{min(unknown_names)}'; its inputs are {list(names)}")
    return {name: inputs[name] for name in names if name in inputs or name not in optional_names}


def restore_spaces(names: Sequence[str], inputs: Tensors) -> Sequence[str]:
    """Returns `names` as the request spells them, because LightGBM stores an underscore for each space."""
    spellings = {name.replace(" ", "_"): name for name in inputs if " " in name and name not in names}
    return [spellings.get(name, name) for name in names] if spellings else names


def convert_to_column(name: str, array: Array) -> Array:
    if array.ndim == 0 or array.size != len(array):
        raise ValueError(f"input '{name}' has shape {list(array.shape)}; expected one value for each row")
    return array.reshape(-1)


def read_columns(inputs: Tensors, names: Sequence[str]) -> dict[str, Array]:
    """Takes an input for each of `names`, or one matrix."""
    if not has_named_inputs(inputs, names):
        return dict(zip(names, select_matrix(inputs, len(names)).T))
    return {name: convert_to_column(name, decode_text(array)) for name, array in order_inputs(inputs, names).items()}


def create_matrix(inputs: Tensors, names: Sequence[str], column_count: int, categories: Categories) -> Array:
    """Returns numbers, with codes for the values of `categories`."""
    names = restore_spaces(names, inputs)
    if has_named_inputs(inputs, names):
        return categories.encode_columns(list(read_columns(inputs, names).values()))
    matrix = select_matrix(inputs, column_count)
    return categories.encode_columns(list(matrix.T)) if categories.lists else matrix


def call_with_frame(
    method: Callable[[Any], Any], inputs: Tensors, names: Sequence[str], categories: Sequence[Categories]
) -> Any:
    """Passes `method` a data frame of its own, which it may change. `categories` are those of the boosters within the model.

    A model may create its category columns itself. If it does not, its boosters reject the plain columns.
    """
    import pandas

    names = restore_spaces(names, inputs)
    try:
        if has_named_inputs(inputs, names):
            return method(pandas.DataFrame(read_columns(inputs, names), copy=True))
        return method(pandas.DataFrame(select_matrix(inputs, len(names)), columns=names, copy=True))
    except (ValueError, TypeError, AttributeError):
        columns = read_columns(inputs, names)
        converted = {name: column for each in categories for name, column in each.convert_columns(columns).items()}
        if not converted:
            raise
    return method(pandas.DataFrame({**columns, **converted}, copy=True))


def convert_output(name: str, value: Any) -> Array:
    """Returns a sparse matrix, a data frame, a column or a list as an array with the same values. Times become text."""
    if hasattr(value, "toarray"):
        value = value.toarray()
    if type(value) is np.ndarray and value.dtype.kind not in "OM":
        return value
    array = stack_elements(name, value)
    if array.dtype.kind == "M":
        return np.datetime_as_string(array)
    may_be_rounded = array.dtype.kind == "f" and (np.abs(array) >= 2.0**53).any()
    if not may_be_rounded and not array.dtype.hasobject:
        return array
    elements = np.asarray(value.astype(object) if hasattr(value, "astype") else value, object).reshape(-1).tolist()
    if array.dtype.hasobject and elements and not any(isinstance(each, (str, bytes)) for each in elements):
        cells = stack_elements(
            name, [each.isoformat() if isinstance(each, datetime.date) else each for each in elements]
        )
        array = cells.reshape(array.shape + cells.shape[1:])
    integers = (int(each) for each in elements if isinstance(each, (int, np.integer)))
    if array.dtype.kind == "f" and any(float(each) != each for each in integers):
        raise TypeError(f"output '{name}' mixes floating-point numbers with integers that {array.dtype} would round")
    return array


def stack_elements(name: str, value: Any) -> Array:
    try:
        return convert_to_array(value)
    except ValueError as error:
        # A ValueError would blame the request.
        raise TypeError(f"output '{name}' cannot be sent: {error}") from error


def convert_outputs(outputs: Mapping[str, Any], requested_names: Sequence[str]) -> dict[str, Array]:
    """An output that cannot be sent fails only the requests that need it."""
    for name in requested_names:
        if name not in outputs:
            raise ValueError(f"the model has no output '{name}'; it has {list(outputs)}")
    return {name: convert_output(name, outputs[name]) for name in requested_names or outputs}

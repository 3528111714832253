"""Converts between NumPy arrays and the encoding of the Java class TensorBatch."""

from __future__ import annotations

import functools
import math
import struct
from collections.abc import Mapping
from typing import Any, Union

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Part = Union[bytes, memoryview]  # noqa: UP007 (Python 3.9)

# In the order of their codes. NumPy itself has no bfloat16.
NUMPY_NAMES = {
    "BOOL": "bool",
    "UINT8": "uint8",
    "UINT16": "uint16",
    "UINT32": "uint32",
    "UINT64": "uint64",
    "INT8": "int8",
    "INT16": "int16",
    "INT32": "int32",
    "INT64": "int64",
    "FP16": "float16",
    "BF16": "bfloat16",
    "FP32": "float32",
    "FP64": "float64",
    "BYTES": "object",
}
DATATYPES = list(NUMPY_NAMES)
TEXT_KINDS = "OSUT"
LENGTH = struct.Struct("<I")
MAX_CACHED_HEADERS = 1024
MIN_SHARED_BYTES = 16 << 10


class Tensors(dict[str, Array]):
    """Arrays by name. Reading an absent one is the sender's error."""

    def __missing__(self, name: str) -> Array:
        raise ValueError(f"tensor '{name}' is missing; the tensors are {list(self)}")


def get_datatype(dtype: np.dtype[Any]) -> str:
    if dtype.kind in TEXT_KINDS:
        return "BYTES"
    for datatype, numpy_name in NUMPY_NAMES.items():
        if numpy_name == dtype.name:
            return datatype
    raise TypeError(f"the inference protocol has no datatype for {dtype}")


def get_dtype(datatype: str) -> np.dtype[Any]:
    if datatype == "BF16":
        try:
            import ml_dtypes  # noqa: F401
        except ImportError:
            raise ValueError("the datatype BF16 needs the package ml_dtypes in the model's environment") from None
    return np.dtype(NUMPY_NAMES[datatype])


@functools.lru_cache(MAX_CACHED_HEADERS)
def parse_header(header: bytes) -> tuple[str, np.dtype[Any], tuple[int, ...], int]:
    """Returns a tensor's name, dtype, shape and size in bytes."""
    name_end = 2 + int.from_bytes(header[:2], "little")
    *shape, byte_count = struct.unpack_from(f"<{header[name_end + 1] + 1}I", header, name_end + 2)
    return header[2:name_end].decode(), get_dtype(DATATYPES[header[name_end]]), tuple(shape), byte_count


def decode_tensors(encoded: memoryview) -> Tensors:
    """Returns arrays that are aligned and writable, and do not refer to `encoded`."""
    tensors = Tensors()
    start = LENGTH.size
    for _ in range(LENGTH.unpack_from(encoded)[0]):
        rank_index = start + 3 + encoded[start] + (encoded[start + 1] << 8)
        offset = rank_index + 5 + 4 * encoded[rank_index]
        name, dtype, shape, byte_count = parse_header(encoded[start:offset].tobytes())
        if name in tensors:
            raise ValueError(f"input '{name}' is given twice")
        start = offset + byte_count
        if dtype.hasobject:
            tensors[name] = decode_strings(encoded, offset, shape)
        elif dtype.kind == "b":
            # Raw contents may have any nonzero byte for true, but libraries assume 1.
            tensors[name] = np.ndarray(shape, np.uint8, encoded, offset).astype(bool)
        else:
            tensors[name] = np.ndarray(shape, dtype, encoded, offset).copy()
    return tensors


def decode_strings(encoded: memoryview, offset: int, shape: tuple[int, ...]) -> Array:
    elements = np.empty(math.prod(shape), object)
    for index in range(elements.size):
        start = offset + LENGTH.size
        offset = start + LENGTH.unpack_from(encoded, offset)[0]
        elements[index] = encoded[start:offset].tobytes()
    return elements.reshape(shape)


@functools.lru_cache(MAX_CACHED_HEADERS)
def encode_header(name: str, dtype: np.dtype[Any], shape: tuple[int, ...], byte_count: int) -> bytes:
    if not isinstance(name, str):
        raise TypeError(f"the name of a tensor is {name!r}; expected a str")
    encoded = name.encode()
    code = DATATYPES.index(get_datatype(dtype))
    return struct.pack(
        f"<H{len(encoded)}sBB{len(shape) + 1}I", len(encoded), encoded, code, len(shape), *shape, byte_count
    )


def convert_to_array(value: Any) -> Array:
    if isinstance(value, (bytes, str)):
        value = [value]
    array = np.asarray(value)
    # An array of fixed-width strings would drop their trailing zeros.
    return np.array(value, object) if array.dtype.kind in "SU" else array


def encode_strings(name: str, array: Array) -> bytes:
    parts: list[bytes] = []
    for element in array.flat:
        if not isinstance(element, (bytes, str)):
            raise TypeError(f"tensor '{name}' has an element of type {type(element).__name__}; expected bytes or str")
        encoded = element.encode() if isinstance(element, str) else element
        parts += LENGTH.pack(len(encoded)), encoded
    return b"".join(parts)


def encode_tensors(tensors: Mapping[str, Any]) -> list[Part]:
    """Returns the parts of the encoding. Large ones refer to their arrays."""
    if type(tensors) is not dict and not isinstance(tensors, Mapping):
        raise TypeError(f"the tensors are of type {type(tensors).__name__}; expected a dict of names and arrays")
    parts: list[Part] = [LENGTH.pack(len(tensors))]
    try:
        for name, value in tensors.items():
            parts += encode_tensor(name, value)
    except ValueError as error:
        # A ValueError would blame the request.
        raise TypeError(f"tensor '{name}' cannot be sent: {error}") from error
    return parts


def encode_tensor(name: str, value: Any) -> tuple[bytes, Part]:
    array = value if type(value) is np.ndarray else convert_to_array(value)
    dtype = array.dtype
    if dtype.kind in TEXT_KINDS:
        contents: Part = encode_strings(name, array)
    elif array.nbytes > MIN_SHARED_BYTES and dtype.isnative and array.flags.c_contiguous:
        contents = array.reshape(-1).view(np.uint8).data
    else:
        contents = (array if dtype.isnative else array.byteswap()).tobytes()
    return encode_header(name, dtype, array.shape, len(contents)), contents


def describe_tensor(name: str, datatype: Any, shape: Any = None) -> dict[str, Any]:
    """Returns an entry of a model's metadata. `datatype` is a name of the protocol, or a NumPy type."""
    entry = {"name": name, "datatype": datatype if datatype in DATATYPES else get_datatype(np.dtype(datatype))}
    return entry if shape is None else {**entry, "shape": [-1 if size is None else int(size) for size in shape]}

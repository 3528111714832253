"""Refuses what a model that release 0.5.0 has imported from Triton may answer wrongly (journal/bugs/old-import-answers-wrongly.md).

That release stored the bare file of a `fil` or `pytorch` model, so only the names in a request show that its client expects
Triton's behaviour. It also left out the hidden files of a Python model.
"""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from modelpool.categories import Categories
from modelpool.context import Context
from modelpool.tensors import Array, Tensors

REMEDY = "run 'modelpool import' for the model's repository"

# The new import has other tensors, so its rollout halts until the old digest is revoked.
RENAMING_REMEDY = f"{REMEDY} and revoke the old digest"

FIL_INPUT_NAME = "input__0"
PYTORCH_INPUT_PATTERN = re.compile(r".+__\d+")
CLASSIFIER_OBJECTIVE_PATTERN = re.compile(r"binary|multi|reg:logistic|cross_entropy")
MAX_CHECKED_SHAPE_COUNT = 1024

PATH_TYPES = (str, bytes, os.PathLike)

# No release packs these.
GENERATED_NAMES = frozenset({".git", ".DS_Store"})

Result = TypeVar("Result")


def find_fil_difference(objective: str, categories: Categories, skips_trees: bool = False) -> str | None:
    """Returns how FIL's answer may differ from the library's, or None if it cannot."""
    if any(each.values != list(range(len(each.values))) for each in categories.lists):
        return "FIL takes the codes of categories instead of their values"
    if CLASSIFIER_OBJECTIVE_PATTERN.match(objective):
        return "config.pbtxt decides whether FIL returns classes or probabilities"
    return "FIL also uses the trees after the best iteration" if skips_trees else None


def reject_fil_request(inputs: Tensors, difference: str | None) -> None:
    if difference is not None and list(inputs) == [FIL_INPUT_NAME]:
        raise ValueError(
            f"the input '{FIL_INPUT_NAME}' is that of Triton's backend fil, but the model was stored without its config.pbtxt,"
            f" and {difference}; {RENAMING_REMEDY}, or name the input 'input' for the library's own answer"
        )


class ReshapeCheck:
    """Triton needs the shape [rows, 1] and a `reshape` for an input that the module takes as [rows]."""

    def __init__(self, run_model: Callable[[Tensors], Mapping[str, Array]]) -> None:
        self.run_model = run_model
        self.checked_shapes: set[tuple[tuple[int, ...], ...]] = set()

    def reject_ambiguous_inputs(self, inputs: Tensors) -> None:
        """Refuses inputs with Triton's names if the module takes both shapes, and gives other values for them."""
        if not all(map(PYTORCH_INPUT_PATTERN.fullmatch, inputs)):
            return
        names = [name for name, array in inputs.items() if array.shape[1:] == (1,) and len(array) > 1]
        shapes = tuple(inputs[name].shape for name in sorted(inputs))
        if not names or shapes in self.checked_shapes:
            return
        try:
            flattened, first, second = (self.compute_values(inputs, each) for each in (names, [], []))
        except Exception:
            # The module takes only one of the shapes.
            flattened = first = second = []
        if have_equal_values(first, second) and not have_equal_values(first, flattened):
            raise ValueError(
                f"the inputs {names} have the names of Triton's backend pytorch, but the model was stored without its"
                f" config.pbtxt, and a reshape to [rows] would change the answer; {RENAMING_REMEDY}, or name the"
                " inputs input_0, input_1, ... to pass them as they are"
            )
        if len(self.checked_shapes) >= MAX_CHECKED_SHAPE_COUNT:
            self.checked_shapes.clear()
        self.checked_shapes.add(shapes)

    def compute_values(self, inputs: Tensors, flattened_names: Sequence[str]) -> list[Array]:
        """The module may change its inputs in place."""
        copies = {name: each.flatten() if name in flattened_names else each.copy() for name, each in inputs.items()}
        return [np.ravel(each) for each in self.run_model(Tensors(copies)).values()]


def have_equal_values(first: Sequence[Array], second: Sequence[Array]) -> bool:
    return [each.size for each in first] == [each.size for each in second] and all(
        np.allclose(left, right, rtol=1e-4, equal_nan=True) if left.dtype.kind == "f" else np.array_equal(left, right)
        for left, right in zip(first, second)
    )


class HiddenFileWatch:
    """Notices that this interpreter looks for a hidden file that the import may have left out of `directory`."""

    def __init__(self, directory: Path) -> None:
        prefixes = "|".join(re.escape(str(each)) for each in (directory.absolute(), directory.resolve()))
        self.pattern = re.compile(rf"(?:{prefixes})/((?:[^/]+/)?(\.[^/]+))")
        self.missing_name: str | None = None
        self.inputs: Mapping[str, Array] = {}
        self.access = os.access
        sys.addaudithook(lambda event, arguments: self.record_path(arguments[0]) if event == "open" else None)
        # These raise no audit event. Before Python 3.11, pathlib has its own reference to os.stat.
        for owner, name in ((os, "stat"), (os, "lstat"), (os, "access"), (Path, "stat")):
            setattr(owner, name, self.wrap_function(getattr(owner, name)))

    def wrap_function(self, function: Callable[..., Any]) -> Callable[..., Any]:
        def call_function(path: Any, *arguments: Any, **keywords: Any) -> Any:
            self.record_path(path)
            return function(path, *arguments, **keywords)

        # shutil looks for a function in these sets.
        for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
            if function in functions:
                functions.add(call_function)
        return call_function

    def record_path(self, path: Any) -> None:
        match = self.pattern.match(os.path.normpath(os.fsdecode(path))) if isinstance(path, PATH_TYPES) else None
        if not match or match[2] in GENERATED_NAMES or self.access(match[0], os.F_OK):
            return
        # A model that appends a suffix to an empty text, such as that of the warm-up request, looks for no hidden file.
        if b"" not in self.collect_texts() or not self.is_suffix_of_sibling(Path(match[0])):
            self.missing_name = self.missing_name or match[1]

    def collect_texts(self) -> set[bytes]:
        arrays = [array for array in self.inputs.values() if array.dtype.hasobject]
        return {text for array in arrays for text in array.flat if isinstance(text, bytes)}

    def is_suffix_of_sibling(self, path: Path) -> bool:
        return self.access(path.parent, os.F_OK) and any(name.endswith(path.name) for name in os.listdir(path.parent))

    def run_request(self, predict: Callable[[Tensors, Context], Result], inputs: Tensors, context: Context) -> Result:
        """A missing file whose name starts with a text of `inputs` fails only this request. Any other fails the later ones too."""
        earlier_name, self.inputs = self.missing_name, inputs
        try:
            return self.call_model(predict, inputs, context)
        finally:
            if self.missing_name is not None:
                name = os.fsencode(os.path.basename(self.missing_name))
                if any(len(text) > 1 and name.startswith(text) for text in self.collect_texts()):
                    self.missing_name = earlier_name
            self.inputs = {}

    def call_model(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """The model may handle the file's absence with a default, so the error replaces the outcome of its call."""
        try:
            return function(*arguments)
        finally:
            if self.missing_name is not None:
                raise RuntimeError(
                    f"the model looks for '{self.missing_name}', but release 0.5.0 has imported it without hidden files;"
                    f" {REMEDY}"
                )

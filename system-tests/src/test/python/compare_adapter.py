"""Compares the Python adapter's answers with the libraries' own, for generated models. Runs in the interpreter that has them.

Arguments: a directory for the models, and the number of seeds. The requests and results pass through the adapter's
encoding, but no cluster runs. A refusal counts as a failure too, unless the case names its cause.
"""

import collections
import itertools
import json
import os
import sys
import types
import warnings
from pathlib import Path
from typing import Dict, List, Tuple  # noqa: UP035 (TorchScript)

os.environ.update(MLFLOW_DISABLE_TELEMETRY="true", MODELPOOL_THREADS="1", OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parents[4] / "runtime/src/main/python"))

import joblib
import lightgbm
import mlflow.lightgbm
import mlflow.pyfunc
import mlflow.sklearn
import numpy as np
import pandas
import torch
import xgboost
from modelpool import formats, server
from modelpool.tensors import decode_tensors, encode_tensors
from sklearn.base import BaseEstimator, TransformerMixin
from sklearn.calibration import CalibratedClassifierCV
from sklearn.cluster import KMeans
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier, VotingClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression, LogisticRegression
from sklearn.model_selection import GridSearchCV
from sklearn.multioutput import MultiOutputClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import FunctionTransformer, OneHotEncoder, StandardScaler

ROW_COUNT = 300
AMBIGUOUS_COLUMNS = "does not record which"
ROUNDED_CATEGORIES = "cannot tell apart"
CATEGORY_VALUES = {
    "text": ["taxi", "café", "航空", "air"],
    "digits": ["10", "2", "33"],
    "codes": [0, 1, 2],
    "small": [1, 2, 3],
    "pair": [1, 2],
    "sparse": [30, -10, 20],
    "unsigned": np.array([7, 60601, 30301], np.uint16),
    "large": [40_000_001, 40_000_002, 40_000_003],
    "huge": [2**53 + 1, 2**53 + 2, 2**53 + 3],
}

warnings.simplefilter("ignore")
directory, seed_count = Path(sys.argv[1]), int(sys.argv[2])
paths = (directory / str(index) for index in itertools.count())
counts = collections.Counter()
failures = []


def copy_tensors(tensors):
    return decode_tensors(memoryview(b"".join(encode_tensors(tensors))))


def run_request(model, inputs, output_names=()):
    context = types.SimpleNamespace(output_names=list(output_names), parameters={})
    return copy_tensors(model.predict(copy_tensors(inputs), context))


def check_request(label, model, inputs, expected_outputs, allowed_causes=(), output_names=()):
    """Without `expected_outputs`, the request must be refused."""
    try:
        outputs = run_request(model, inputs, output_names)
    except ValueError as error:
        counts["refused"] += 1
        if not any(cause in str(error) for cause in allowed_causes):
            failures.append(f"{label}: refused: {error}")
        return
    counts["compared"] += 1
    if expected_outputs is None:
        failures.append(f"{label}: has a result; expected {allowed_causes}")
    for name, expected in copy_tensors(expected_outputs or {}).items():
        actual = outputs.get(name, np.empty(0))
        is_equal = actual.shape == expected.shape and actual.dtype == expected.dtype
        if expected.dtype.kind == "f":
            is_equal = is_equal and np.allclose(actual, expected, rtol=1e-6, atol=1e-7, equal_nan=True)
        else:
            is_equal = is_equal and actual.tolist() == expected.tolist()
        if not is_equal:
            failures.append(f"{label}: {name} is {actual!r:.200}; expected {expected!r:.200}")


def load_pickle(model):
    joblib.dump(model, path := next(paths))
    return formats.load_pickle(path)


def load_mlflow(flavor, **keywords):
    flavor.save_model(path=str(path := next(paths)), pip_requirements=[], **keywords)
    return formats.load_mlflow(path / "MLmodel"), mlflow.pyfunc.load_model(str(path))


def create_table(random, has_ordered):
    """Returns a data frame with columns of random kinds in a random order, and a score that depends on each of them."""
    columns = {"total amount": np.where(random.random(ROW_COUNT) < 0.2, np.nan, random.normal(size=ROW_COUNT))}
    for name, size in (("flag", 2), ("zone", 3)):
        if random.random() < 0.7:
            columns[name] = random.integers(0, size, ROW_COUNT)
    for kind in random.choice(list(CATEGORY_VALUES), random.integers(1, 4), replace=False).tolist():
        values = CATEGORY_VALUES[kind]
        codes = random.integers(-1 if kind != "huge" and random.random() < 0.4 else 0, len(values), ROW_COUNT)
        columns[kind] = pandas.Categorical.from_codes(codes, values, ordered=has_ordered and random.random() < 0.4)
    frame = pandas.DataFrame({name: columns[name] for name in random.permutation(list(columns)).tolist()})
    scores = frame["total amount"].fillna(2).to_numpy()
    for name in frame.columns.drop("total amount"):
        scores = scores + random.normal(size=5)[pandas.factorize(frame[name])[0]]
    return frame, scores


def split_columns(frame, random, as_text=False):
    """Returns an input for each column, in a random order. With `as_text`, each category column is text."""
    inputs = {}
    for name in random.permutation(frame.columns).tolist():
        column = frame[name]
        is_category = isinstance(column.dtype, pandas.CategoricalDtype)
        if is_category and (as_text or isinstance(column.cat.categories[0], str)):
            inputs[name] = np.array([*map(str, column.cat.categories), ""], object)[column.cat.codes]
        else:
            inputs[name] = np.asarray(column)
    return inputs


def has_twin_model(frame):
    """Returns whether a plain column has all codes of a column of numeric categories, so that a model could swap their roles."""
    lists = [frame[name].cat.categories for name in frame.select_dtypes("category")]
    code_counts = {frame[name].max() + 1 for name in frame.select_dtypes("integer")}
    # The values of any other list cannot be taken for codes.
    small_lists = [each for each in lists if each.dtype.kind in "iu" and each.isin(range(3)).any()]
    return bool(small_lists) and any(len(each) in code_counts for each in lists if each.dtype.kind in "iu")


def check_table(label, model, frame, compute_outputs, random, features="auto"):
    """Sends the rows of `frame` in each documented form. `features` is LightGBM's `categorical_feature`."""
    names = list(frame.select_dtypes("category"))
    features = [name for name in names if not frame[name].cat.ordered] if features == "auto" else features
    causes = [AMBIGUOUS_COLUMNS] if "lightgbm" in label and (features != names or has_twin_model(frame)) else []
    for start, end in ((0, 40), (40, 41), (41, 42), (42, 43)):
        rows = frame[start:end]
        expected = compute_outputs(rows)
        check_request(f"{label}, text", model, split_columns(rows, random, as_text=True), expected)
        check_request(f"{label}, columns", model, split_columns(rows, random), expected, causes)
        for dtype in [] if {"text", "digits"} & set(frame) else [np.float32, np.float64]:
            matrix = np.column_stack([np.asarray(rows[name], dtype) for name in rows])
            rounded = rows.assign(**{"total amount": rows["total amount"].astype(dtype).astype(np.float64)})
            is_rounded = "huge" in frame or ("large" in frame and dtype == np.float32)
            allowed_causes = causes + [ROUNDED_CATEGORIES] * is_rounded
            check_request(f"{label}, {dtype.__name__}", model, {"x": matrix}, compute_outputs(rounded), allowed_causes)
    check_request(f"{label}, surplus", model, {**split_columns(rows, random), "other": [1]}, None, ["no input 'other'"])
    if "large" in frame and model.metadata["inputs"] and model.metadata["inputs"][0]["datatype"] != "FP64":
        failures.append(f"{label}: the metadata lists a datatype that rounds the categories")


def check_estimator(label, estimator, frame, random):
    def compute_outputs(rows):
        probabilities = estimator.predict_proba(rows.copy())
        if not isinstance(probabilities, list):
            return {"predict": estimator.predict(rows.copy()), "predict_proba": probabilities}
        return {"predict": estimator.predict(rows.copy())} | {
            f"predict_proba_{index}": each for index, each in enumerate(probabilities)
        }

    check_table(label, load_pickle(estimator), frame, compute_outputs, random)


class InPlaceScaler(TransformerMixin, BaseEstimator):
    def fit(self, frame, targets=None):
        self.feature_names_in_, self.n_features_in_ = np.array(frame.columns, object), frame.shape[1]
        return self

    def transform(self, frame):
        frame["total amount"] = frame["total amount"].astype(np.float64) * 2 + 1
        return frame


def cast_categories(frame, names):
    return frame.astype(dict.fromkeys(names, "category"))


def check_boosters(seed):
    random = np.random.default_rng(seed)
    for library in ("xgboost", "lightgbm"):
        frame, scores = create_table(random, has_ordered=library == "lightgbm")
        label = f"seed {seed}, {library} on {list(frame)}"
        labels, path = (scores > np.median(scores)).astype(int), next(paths)
        if library == "xgboost":
            classifier = xgboost.XGBClassifier(n_estimators=8, enable_categorical=True, n_jobs=1)
            booster = xgboost.train({}, xgboost.DMatrix(frame, scores, enable_categorical=True), 8)
            booster.save_model(path := path.with_suffix(random.choice([".json", ".ubj"])))
            check_table(
                label,
                formats.load_xgboost(path),
                frame,
                lambda rows, each=booster: {"predict": each.inplace_predict(rows)},
                random,
            )
        else:
            classifier = lightgbm.LGBMClassifier(n_estimators=8, verbose=-1, n_jobs=1)
            features = [name for name in frame.columns.drop("total amount") if random.random() < 0.5] or "auto"
            booster = lightgbm.train({"verbose": -1}, lightgbm.Dataset(frame, scores, categorical_feature=features), 8)
            booster.save_model(path)
            check_table(
                f"{label}, {features}",
                formats.load_lightgbm(path),
                frame,
                lambda rows, each=booster: {"predict": each.predict(rows)},
                random,
                features,
            )
        scaler = make_column_transformer((FunctionTransformer(np.negative), ["total amount"]), remainder="passthrough")
        wrappers = {
            "plain": classifier,
            "search": GridSearchCV(classifier, {"max_depth": [3]}, cv=2),
            "calibrated": CalibratedClassifierCV(classifier, cv=2),
            "voting": VotingClassifier([("first", classifier), ("second", classifier)], voting="soft"),
            "in place": make_pipeline(InPlaceScaler(), classifier),
            "renamed": make_pipeline(scaler.set_output(transform="pandas"), classifier),
            "targets": MultiOutputClassifier(classifier),
        }
        for name in (list(wrappers)[(seed + offset) % len(wrappers)] for offset in (0, 3)):
            targets = (
                np.column_stack([labels, np.digitize(scores, np.quantile(scores, [0.3, 0.6]))])
                if name == "targets"
                else labels
            )
            check_estimator(f"{label}, {name}", wrappers[name].fit(frame.copy(), targets), frame, random)


def check_ordered_categories():
    """The number of categorical features equals that of the category columns, but they are different columns."""
    random = np.random.default_rng(0)
    for sizes in ([10, 20, 30], [40_000_001, 40_000_002, 40_000_003]):
        codes, zones = random.integers(0, 3, (2, ROW_COUNT))
        frame = pandas.DataFrame({"size": pandas.Categorical.from_codes(codes, sizes, ordered=True), "zone": zones})
        booster = lightgbm.train(
            {"verbose": -1}, lightgbm.Dataset(frame, codes + zones, categorical_feature=["zone"]), 5
        )
        model = load_pickle(booster)
        for rows, dtype in itertools.product([frame[:9], frame[:9].assign(zone=7)], [np.float32, np.float64]):
            expected, causes = {"predict": booster.predict(rows)}, [AMBIGUOUS_COLUMNS, ROUNDED_CATEGORIES]
            check_request("ordered, matrix", model, {"x": rows.to_numpy(dtype)}, expected, causes)
            check_request("ordered, text", model, split_columns(rows, random, as_text=True), expected)


def check_small_categories():
    """A plain column has the values of the category column. Each row is sent alone, and with all others."""
    random = np.random.default_rng(0)
    for is_ordered, maximum in itertools.product([False, True], [3, 4]):
        dtype = pandas.CategoricalDtype([1, 2, 3, 4, 5], is_ordered)
        frame = pandas.DataFrame(random.integers([1, 0], [6, maximum + 1], (ROW_COUNT, 2)), columns=["rating", "count"])
        dataset = lightgbm.Dataset(frame.astype({"rating": dtype}), frame["rating"] * 100 + frame["count"])
        model = load_pickle(booster := lightgbm.train({"verbose": -1}, dataset, 5))
        frame = pandas.DataFrame(itertools.product(range(1, 6), range(7)), columns=frame.columns).astype(
            {"rating": dtype}
        )
        for rows in [frame, *(frame[index : index + 1] for index in range(len(frame)))]:
            label, expected = f"small categories, ordered {is_ordered}", {"predict": booster.predict(rows)}
            causes = [AMBIGUOUS_COLUMNS] * (is_ordered or maximum == 4)
            check_request(label, model, split_columns(rows, random), expected, causes)
            check_request(f"{label}, text", model, split_columns(rows, random, as_text=True), expected)


def check_categories_after_twin():
    """The flag could have the first list, but that gives the months no other meaning."""
    random = np.random.default_rng(0)
    frame = pandas.DataFrame(
        {
            "flag": random.integers(0, 2, ROW_COUNT),
            "member": pandas.Categorical(random.integers(0, 2, ROW_COUNT)),
            "month": pandas.Categorical(random.integers(1, 13, ROW_COUNT)),
        }
    )
    booster = lightgbm.train({"verbose": -1}, lightgbm.Dataset(frame, frame.astype(int).sum(axis=1)), 5)
    expected = {"predict": booster.predict(frame)}
    check_request("categories after a twin", load_pickle(booster), split_columns(frame, random), expected)


def check_twin_models():
    """Two models have the same ranges, lists and categorical feature, but another category column."""
    random = np.random.default_rng(0)
    codes = pandas.DataFrame(random.integers(0, 3, (ROW_COUNT, 2)), columns=["first", "second"])
    for values, name in itertools.product([[1, 2, 3], [10, 20, 30]], codes):
        frame = codes.assign(**{name: pandas.Categorical.from_codes(codes[name], values)})
        dataset = lightgbm.Dataset(frame, codes["first"] * 10 + codes["second"], categorical_feature=["first"])
        model = load_pickle(booster := lightgbm.train({"verbose": -1}, dataset, 5))
        causes = [AMBIGUOUS_COLUMNS] * (name == "second" or values == [1, 2, 3])
        for rows in (frame[index : index + 1] for index in frame.drop_duplicates().index):
            label, expected = f"twin models, {name} has {values}", {"predict": booster.predict(rows)}
            check_request(label, model, split_columns(rows, random), expected, causes)
            check_request(f"{label}, text", model, split_columns(rows, random, as_text=True), expected)


def reorder_columns(matrix):
    return cast_categories(pandas.DataFrame(matrix, columns=["store", "amount"]), ["store"])[["amount", "store"]]


def slice_columns(matrix):
    return pandas.DataFrame({"store": pandas.Categorical(matrix[:, 0]), "amount": matrix[:, 1]})


class UnnamedWrapper(BaseEstimator):
    """Passes its data frame on, and records only the number of columns."""

    def __init__(self, inner):
        self.inner, self.n_features_in_ = inner, inner.n_features_in_

    def predict(self, rows):
        return self.inner.predict(rows)


def check_unnamed_columns():
    random = np.random.default_rng(0)
    matrix = np.column_stack([random.integers(1, 6, ROW_COUNT), random.uniform(0, 100, ROW_COUNT)])
    targets = matrix[:, 0] % 2 * 100 + matrix[:, 1]
    for function in (reorder_columns, slice_columns):
        pipeline = make_pipeline(FunctionTransformer(function), lightgbm.LGBMRegressor(n_estimators=3, verbose=-1))
        expected = {"predict": pipeline.fit(matrix, targets).predict(matrix[:9])}
        check_request(function.__name__, load_pickle(pipeline), {"x": matrix[:9]}, expected)
    frame = pandas.DataFrame({"store": pandas.Categorical(matrix[:, 0].astype(int)), "amount": matrix[:, 1]})
    for inner in (
        lightgbm.LGBMRegressor(n_estimators=3, verbose=-1),
        xgboost.XGBRegressor(n_estimators=3, enable_categorical=True),
    ):
        wrapper = UnnamedWrapper(inner.fit(frame, targets))
        check_request("unnamed wrapper", load_pickle(wrapper), {"x": matrix[:9]}, {"predict": inner.predict(frame[:9])})


class StepCounter(BaseEstimator):
    """Its attributes have the names of scikit-learn's, but other meanings."""

    def __init__(self):
        self.steps, self.inner = 3, RatioStep()
        self.feature_names_in_ = self.inner.feature_names_in_ = None

    def predict(self, rows):
        return rows[:, 0] * self.steps


class RatioStep(TransformerMixin, BaseEstimator):
    def fit(self, frame, targets=None):
        return self

    def transform(self, frame):
        return frame.assign(ratio=frame["amount"] / frame["limit"])


def convert_currency(frame):
    return (frame["amount"] * [{"EUR": 1.1, "USD": 1.0}[name] for name in frame["currency"]]).to_frame()


def check_scikit_learn(seed):
    random = np.random.default_rng(seed)
    features = random.normal(100, 20, (ROW_COUNT, 3))
    rows, labels = features[:5], 2**53 + 1 + (features[:, 0] > 100)
    scaled = make_pipeline(StandardScaler(copy=False), LogisticRegression()).fit(features.copy(), labels)
    expected = {"predict": scaled.predict(rows.copy()), "predict_proba": scaled.predict_proba(rows.copy())}
    check_request("in place", load_pickle(scaled), {"x": rows}, expected)

    forest = RandomForestClassifier(3, random_state=seed).fit(features, (features[:, :2] // [100, 40]).astype(int))
    expected = {"predict_proba_1": forest.predict_proba(rows)[1]}
    check_request("targets", load_pickle(forest), {"x": rows}, expected, output_names=expected)

    check_request("own estimator", load_pickle(StepCounter()), {"x": rows}, {"predict": rows[:, 0] * 3})

    clusters = KMeans(3, n_init=1, random_state=seed).fit(features)
    check_request(
        "clusters", load_pickle(clusters), {"x": rows.astype(np.float32)}, {"predict": clusters.predict(rows)}
    )

    frame = pandas.DataFrame(features[:, :2], columns=["amount", "limit"])
    ratio = make_pipeline(RatioStep(), LinearRegression()).fit(frame, features[:, 2])
    inputs = {"limit": rows[:, 1], "amount": rows[:, 0]}
    check_request("own step", load_pickle(ratio), inputs, {"predict": ratio.predict(frame[:5])})

    signatures = [
        load_pickle(LinearRegression().fit(each, labels)).metadata["inputs"] for each in (frame, frame.iloc[:, ::-1])
    ]
    if signatures[0] == signatures[1]:
        failures.append("the order of the columns is not part of the signature")

    frame = frame.assign(
        currency=random.choice(["EUR", "USD"], ROW_COUNT), shop=40_000_001 + random.integers(0, 3, ROW_COUNT)
    )
    targets = frame["shop"] % 2
    encoder = make_column_transformer(
        (SimpleImputer(), ["amount"]), (OneHotEncoder(handle_unknown="ignore"), ["shop", "currency"])
    )
    caster = FunctionTransformer(cast_categories, kw_args={"names": ["shop", "currency"]})
    for name, estimator in {
        "lookup": make_pipeline(FunctionTransformer(convert_currency), LogisticRegression()),
        "encoder": make_pipeline(encoder, LogisticRegression()),
        "histogram": HistGradientBoostingClassifier(max_iter=3, categorical_features=["shop", "currency"]),
        "own categories": make_pipeline(caster, lightgbm.LGBMClassifier(n_estimators=3, verbose=-1)),
    }.items():
        expected = {"predict_proba": estimator.fit(frame, targets).predict_proba(frame[:2])}
        check_request(name, load_pickle(estimator), split_columns(frame[:2], random), expected)

    times = pandas.DataFrame({"time": 1_700_000_000 + random.integers(0, 50, ROW_COUNT), "count": 1})
    booster = lightgbm.train({"verbose": -1}, lightgbm.Dataset(times, times["time"] % 100), 3)
    check_request(
        "integers", load_pickle(booster), {"x": times[:9].to_numpy()}, {"predict": booster.predict(times[:9])}
    )


class RecordModel(mlflow.pyfunc.PythonModel):
    def predict(self, context, model_input, params=None):
        return [
            {
                "id": row["id"] + 1,
                "due": row["day"],
                "size": len(row["image"]),
                "vector": row["vector"],
                "tip": row.get("tip", 0.0),
            }
            for row in model_input.to_dict("records")
        ]


def check_mlflow(seed):
    random = np.random.default_rng(seed)
    frame, scores = create_table(random, has_ordered=False)
    model, library_model = load_mlflow(
        mlflow.lightgbm, lgb_model=lightgbm.train({"verbose": -1}, lightgbm.Dataset(frame, scores), 5)
    )
    check_table("MLflow, lightgbm", model, frame, lambda rows: {"predict": library_model.predict(rows)}, random)

    frame = pandas.DataFrame({"tip": [np.nan, *random.random(19)], "amount": random.random(20)})
    pipeline = make_pipeline(SimpleImputer(), LinearRegression()).fit(frame, random.random(20))
    for signature in (False, mlflow.models.infer_signature(frame)):
        model, library_model = load_mlflow(
            mlflow.sklearn, sk_model=pipeline, signature=signature, serialization_format="pickle"
        )
        for inputs in (split_columns(frame, random), {"x": frame.to_numpy()}):
            check_request("MLflow, pipeline", model, inputs, {"predict": library_model.predict(frame)})
        check_request("MLflow, misspelled", model, {"amount": [1.0], "tipp": [1.0]}, None, ["no input 'tipp'"])

    inputs = {
        "id": [2**53, 2**53 + 2],
        "day": ["2026-01-31T00:00:00", "2026-03-01T12:00:00"],
        "image": [b"\xff\xd8", b"\xff"],
        "vector": random.random((2, 3)),
    }
    example = pandas.DataFrame(
        {
            **inputs,
            "day": pandas.to_datetime(inputs["day"]).as_unit("ns"),
            "vector": inputs["vector"].tolist(),
            "tip": [1, np.nan],
        }
    )
    model, _ = load_mlflow(mlflow.pyfunc, python_model=RecordModel(), signature=mlflow.models.infer_signature(example))
    expected = {
        "id": [2**53 + 1, 2**53 + 3],
        "due": inputs["day"],
        "size": [2, 1],
        "vector": inputs["vector"],
        "tip": [0.0, 0.0],
    }
    check_request("MLflow, records", model, inputs, expected)


class NestedModule(torch.nn.Module):
    def __init__(self, device_name):
        super().__init__()
        self.device_name = device_name
        self.scale = torch.nn.Parameter(torch.rand(2))

    def forward(
        self, values, ids, words: list[str]
    ) -> Tuple[torch.Tensor, List[torch.Tensor], Dict[str, torch.Tensor], List[str]]:  # noqa: UP006
        offset = torch.ones(1, dtype=torch.int64, device=self.device_name)
        return (
            values.mul_(self.scale),
            [ids + offset, values.sum()],
            {"scale": self.scale},
            [word + "!" for word in words],
        )


def check_torchscript(seed):
    torch.manual_seed(seed)
    inputs = {"words": ["café"], "ids": np.array([2**53]), "values": torch.rand(3, 2).numpy()}
    torch.jit.script(module := NestedModule("cpu")).save(str(path := next(paths)))
    scaled, scale = inputs["values"] * module.scale.detach().numpy(), module.scale.detach().numpy()
    expected = {
        "output_0": scaled,
        "output_1_0": [2**53 + 1],
        "output_1_1": scaled.sum(),
        "output_2_scale": scale,
        "output_3": ["café!"],
    }
    model = formats.load_torchscript(path)
    check_request("TorchScript", model, inputs, expected)
    check_request(
        "TorchScript, indexes", model, dict(zip(["input_2", "input_1", "input_0"], inputs.values())), expected
    )
    check_request("TorchScript, shape", model, {**inputs, "values": np.ones((1, 3), np.float32)}, None, ["must match"])

    torch.jit.script(NestedModule("cuda")).save(str(path := next(paths)))
    try:
        run_request(formats.load_torchscript(path), inputs)
        failures.append("a module that needs a GPU has a result")
    except RuntimeError:
        counts["refused"] += 1

    state = torch.get_rng_state()
    server.seed_global_generators()
    if torch.equal(state, torch.get_rng_state()):
        failures.append("an interpreter keeps the state of PyTorch's generator")


class RowList(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 2)

    def forward(self, rows):
        return self.layer(rows).unbind()


def check_torchscript_signatures():
    """A rollout compares the outputs that the metadata lists."""
    layers = torch.nn
    classifier = layers.Sequential(layers.Conv2d(3, 7, 3), layers.AdaptiveAvgPool2d(1), layers.Flatten())
    for module, expected_shapes in (
        (layers.Linear(4, 3), [[-1, 3]]),
        (layers.Linear(4, 5), [[-1, 5]]),
        (classifier, [[-1, 7]]),
        (layers.Conv2d(3, 7, 3), [[-1, 7, -1, -1]]),
        # Its probe would allocate 216 MiB, which the replica's memory need not cover.
        (layers.Conv2d(2048, 7, 1), []),
        (layers.Embedding(9, 4), []),
        (layers.ReLU(), []),
        (RowList(), []),
    ):
        torch.jit.script(module).save(str(path := next(paths)))
        shapes = [each["shape"] for each in formats.load_torchscript(path).metadata["outputs"]]
        if shapes != expected_shapes:
            failures.append(f"{module} has the output shapes {shapes}; expected {expected_shapes}")


check_torchscript_signatures()
check_ordered_categories()
check_small_categories()
check_twin_models()
check_categories_after_twin()
check_unnamed_columns()
for each_seed in range(seed_count):
    check_boosters(each_seed)
for each_seed in range(1 + seed_count // 20):
    check_scikit_learn(each_seed)
    check_mlflow(each_seed)
    check_torchscript(each_seed)
print(*failures, json.dumps(counts), f"{len(failures)} answers differ", sep="\n")
sys.exit(1 if failures else 0)

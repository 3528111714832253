"""Checks the adapter's backends `fil` and `pytorch` against their libraries. Arguments: the adapter's directory, and an empty one."""

import json
import os
import sys
import tempfile
import types
from pathlib import Path

import lightgbm
import numpy as np
import pandas
import torch
import xgboost

sys.dont_write_bytecode = True
sys.path.insert(0, sys.argv[1])
os.environ["MODELPOOL_THREADS"] = "1"
generator = np.random.default_rng(1)
features = generator.uniform(size=(300, 2)).astype(np.float32)


def run_model(configuration, content, **inputs):
    from modelpool import triton

    directory = Path(tempfile.mkdtemp(dir=sys.argv[2]))
    (directory / "1").mkdir()
    (directory / "1/model").write_bytes(content)
    (directory / "triton_config.json").write_text(json.dumps({**configuration, "default_model_filename": "model"}))
    return triton.load_model(directory / "triton_config.json").predict(inputs, None)


def declare_tensor(name, dims, datatype="FP32"):
    return {"name": name, "data_type": f"TYPE_{datatype}", "dims": dims}


def run_forest(booster, rows, value_count=1, **parameters):
    is_xgboost = isinstance(booster, xgboost.Booster)
    parameters["model_type"] = "xgboost" if is_xgboost else "lightgbm"
    configuration = {
        "backend": "fil",
        "max_batch_size": 1000,
        "input": [declare_tensor("input__0", [2])],
        "output": [declare_tensor("output__0", [value_count])],
        "parameters": {key: {"string_value": value} for key, value in parameters.items()},
    }
    content = booster.save_raw("json") if is_xgboost else booster.model_to_string().encode()
    output = run_model(configuration, content, input__0=rows)["output__0"]
    assert output.dtype == np.float32
    return output


def assert_close(actual, expected):
    assert actual.shape == expected.shape, (actual.shape, expected.shape)
    np.testing.assert_allclose(actual, expected, atol=1e-4)


def check_classifiers():
    forest = {"boosting_type": "rf", "subsample": 0.5, "subsample_freq": 1}
    for class_count in (2, 3):
        labels = ((features[:, 0] + generator.normal(0, 0.2, len(features))).clip(0, 0.99) * class_count).astype(int)
        for estimator in (
            xgboost.XGBClassifier(n_estimators=9, n_jobs=1, objective="multi:softmax" if class_count > 2 else None),
            lightgbm.LGBMClassifier(n_estimators=9, n_jobs=1, verbose=-1),
            lightgbm.LGBMClassifier(n_estimators=9, n_jobs=1, verbose=-1, **forest),
        ):
            probabilities = estimator.fit(features, labels).predict_proba(features)
            booster = estimator.get_booster() if hasattr(estimator, "get_booster") else estimator.booster_
            assert_close(run_forest(booster, features, is_classifier="true"), estimator.predict(features))
            actual = run_forest(booster, features, class_count, is_classifier="true", predict_proba="true")
            assert_close(actual, probabilities)
            if class_count == 2:
                actual = run_forest(booster, features, output_class="true", threshold="0.7")
                assert_close(actual, probabilities[:, 1] > 0.7)
                assert_close(run_forest(booster, features, output_class="false"), probabilities[:, 1])


def check_one_versus_all():
    dataset = lightgbm.Dataset(features, (features[:, 0] * 3).astype(int))
    booster = lightgbm.train(
        {"objective": "multiclassova", "num_class": 3, "verbose": -1, "num_threads": 1}, dataset, 5
    )
    assert_close(
        run_forest(booster, features, 3, is_classifier="true", predict_proba="true"), booster.predict(features)
    )
    assert_close(run_forest(booster, features, is_classifier="true"), booster.predict(features).argmax(axis=1))


def check_category_codes():
    codes = generator.integers(0, 3, len(features))
    frame = pandas.DataFrame({"tier": pandas.Categorical(codes + 1), "amount": features[:, 0]})
    rows = np.stack([codes, features[:, 0]], axis=1).astype(np.float32)
    first = lightgbm.LGBMRegressor(n_estimators=9, n_jobs=1, verbose=-1).fit(frame, codes)
    assert_close(run_forest(first.booster_, rows), first.predict(frame))
    second = xgboost.XGBRegressor(n_estimators=9, n_jobs=1, enable_categorical=True).fit(frame, codes)
    assert_close(run_forest(second.get_booster(), rows), second.predict(frame))


class Difference(torch.nn.Module):
    def forward(self, left, right):
        return left - right, left


class DictDifference(torch.nn.Module):
    def forward(self, tensors: dict[str, torch.Tensor]):
        return tensors["b"] - tensors["a"]


class Upper(torch.nn.Module):
    def forward(self, texts: list[str]):
        return [text.upper() for text in texts]


def run_module(module, output_names, datatype="FP32", **inputs):
    configuration = {
        "backend": "pytorch",
        "input": [declare_tensor(name, [1], datatype) for name in inputs],
        "output": [declare_tensor(name, [1], datatype) for name in output_names],
    }
    outputs = run_model(configuration, torch.jit.script(module).save_to_buffer(), **inputs)
    return {name: array.item() for name, array in outputs.items()}


def check_torchscript_names():
    two, five = np.float32([2]), np.float32([5])
    assert run_module(Difference(), ["a__1", "b__0"], right=two, left=five) == {"a__1": 5, "b__0": 3}
    assert run_module(Difference(), ["b", "a"], a__1=two, b__0=five) == {"b": 3, "a": 5}
    assert run_module(Difference(), ["y"], x_1=five, x_0=two) == {"y": 3}
    assert run_module(DictDifference(), ["y"], a=two, b=five) == {"y": 3}
    assert run_module(Upper(), ["y"], "STRING", x=np.array([b"taxi"], object)) == {"y": "TAXI"}


def run_bare_file(format_name, content, **inputs):
    """Serves the file as release 0.5.0 has imported it. Returns the first output, or None if the refusal names the remedy."""
    from modelpool import formats

    (file := Path(tempfile.mkdtemp(dir=sys.argv[2])) / "model").write_bytes(content)
    model = formats.LOADERS[format_name](file)
    try:
        return next(iter(model.predict(inputs, types.SimpleNamespace(output_names=[])).values()))
    except ValueError as error:
        assert "modelpool import" in str(error), error
        return None


def check_bare_forests():
    codes = generator.integers(0, 3, len(features))
    rows = np.stack([codes, features[:, 0]], axis=1).astype(np.float32)
    for is_classifier, offset in ((False, 0), (False, 1), (True, 0)):
        frame = pandas.DataFrame({"tier": pandas.Categorical(codes + offset), "amount": features[:, 0]})
        first = (lightgbm.LGBMClassifier if is_classifier else lightgbm.LGBMRegressor)(n_jobs=1, verbose=-1)
        second = (xgboost.XGBClassifier if is_classifier else xgboost.XGBRegressor)(n_jobs=1, enable_categorical=True)
        for format_name, estimator, content in (
            ("lightgbm", first, first.fit(frame, codes).booster_.model_to_string().encode()),
            ("xgboost", second, second.fit(frame, codes).get_booster().save_raw("json")),
        ):
            expected = estimator.predict_proba(frame) if is_classifier else estimator.predict(frame)
            assert_close(run_bare_file(format_name, content, input=rows + np.float32([offset, 0])), expected)
            actual = run_bare_file(format_name, content, input__0=rows)
            if is_classifier or offset:
                assert actual is None
            else:
                assert_close(actual, expected)


class WeightedSum(torch.nn.Module):
    def forward(self, values, weights):
        return (values.sum(dim=1) * weights).sum(dim=-1)


class Product(torch.nn.Module):
    def forward(self, values, weights):
        return values * weights


def check_bare_modules():
    values, weights = features[:4], features[4:8, :1]
    content = torch.jit.script(WeightedSum()).save_to_buffer()
    assert run_bare_file("torchscript", content, INPUT__0=values, INPUT__1=weights) is None
    assert_close(
        run_bare_file("torchscript", content, input_0=values, input_1=weights), (values.sum(1) * weights).sum(-1)
    )
    content = torch.jit.script(Product()).save_to_buffer()
    for first in (values, weights):
        assert_close(run_bare_file("torchscript", content, INPUT__0=first, INPUT__1=weights), first * weights)


check_bare_forests()
check_bare_modules()
check_classifiers()
check_one_versus_all()
check_category_codes()
check_torchscript_names()
print("all outputs match")

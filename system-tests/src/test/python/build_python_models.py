"""Saves a model of each format with its own library, and the library's answers. Runs in the interpreter that has them.

Argument: a directory. Each model becomes NAME or NAME.EXTENSION there, and cases.json lists the requests and their results.
"""

import json
import os
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

os.environ["MLFLOW_DISABLE_TELEMETRY"] = "true"

import joblib
import lightgbm
import mlflow.pyfunc
import mlflow.sklearn
import numpy as np
import pandas
import torch
import xgboost
from sklearn.compose import make_column_transformer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler

directory = Path(sys.argv[1])
random = np.random.default_rng(1)
features = random.normal(size=(200, 4)).astype(np.float32)
labels = (features[:, 0] + features[:, 1] * features[:, 2] > 0).astype(np.int64)
rows = random.normal(size=(3, 4)).astype(np.float32)
cases = []


def describe_tensors(tensors):
    arrays = {name: np.asarray(value) for name, value in tensors.items()}
    return {name: {"dtype": array.dtype.name, "values": array.tolist()} for name, array in arrays.items()}


def add_case(file_name, inputs, outputs, *options):
    cases.append(
        {
            "file": file_name,
            "options": options,
            "inputs": describe_tensors(inputs),
            "outputs": describe_tensors(outputs),
        }
    )


frame = pandas.DataFrame({"amount": features[:, 0].astype(np.float64), "country": np.where(labels, "dé", "fr")})
columns = make_column_transformer((StandardScaler(), ["amount"]), (OneHotEncoder(), ["country"]))
pipeline = make_pipeline(columns, LogisticRegression()).fit(frame, np.where(labels, "yes", "no"))
joblib.dump(pipeline, directory / "sklearn.joblib")
sample = frame.head(3)
sample_inputs = {"amount": sample["amount"].to_numpy(), "country": sample["country"].to_numpy(object)}
probabilities = pipeline.predict_proba(sample)
add_case(
    "sklearn.joblib",
    sample_inputs,
    {"predict": pipeline.predict(sample).astype(object), "predict_proba": probabilities},
)

booster = xgboost.train({"objective": "binary:logistic", "nthread": 1}, xgboost.DMatrix(features, labels), 5)
booster.save_model(directory / "xgboost.ubj")
boosted = booster.predict(xgboost.DMatrix(rows))
add_case("xgboost.ubj", {"input": rows}, {"predict": boosted}, "--max-batch-size=8")

# Both libraries take the values of a category column only from a data frame, and this estimator stops early.
shops = pandas.Categorical(random.choice([10, 20, 30], 200))
sales = pandas.DataFrame({"amount": features[:, 0], "shop": shops, "country": pandas.Categorical(frame["country"])})
targets = 5.0 * (shops == 20) + labels + random.normal(size=200)
sales_inputs = {name: np.asarray(sales[name][:20]) for name in sales}
stopped = xgboost.XGBRegressor(enable_categorical=True, early_stopping_rounds=5, n_jobs=1)
stopped.fit(sales[50:], targets[50:], eval_set=[(sales[:50], targets[:50])], verbose=False)
assert stopped.best_iteration + 1 < stopped.get_booster().num_boosted_rounds()
stopped.save_model(directory / "stopped.json")
add_case("stopped.json", sales_inputs, {"predict": stopped.predict(sales[:20])})

trees = lightgbm.LGBMRegressor(n_estimators=5, verbose=-1, n_jobs=1).fit(sales.drop(columns="country"), targets)
trees.booster_.save_model(directory / "lightgbm.txt")
numbers = sales.drop(columns="country")[:20]
add_case("lightgbm.txt", {"any_name": numbers.to_numpy(np.float32)}, {"predict": trees.predict(numbers)})

torch.manual_seed(1)
network = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.Tanh(), torch.nn.Linear(8, 2)).eval()
torch.jit.script(network).save(directory / "torchscript.pt")
add_case("torchscript.pt", {"input": rows}, {"output": network(torch.from_numpy(rows)).detach()})

signature = mlflow.models.infer_signature(frame)
mlflow.sklearn.save_model(pipeline, directory / "mlflow", signature=signature, pip_requirements=[])
flavor = mlflow.pyfunc.load_model(str(directory / "mlflow"))
add_case("mlflow", sample_inputs, {"predict": flavor.predict(sample).astype(object)})

# The class imports a module that only its environment has.
venv.create(directory / "venv", system_site_packages=True, symlinks=True)
site_directory = sysconfig.get_path("purelib", vars={"base": directory / "venv"})
Path(site_directory, "rates.py").write_text("FACTOR = 3")
subprocess.run(["tar", "czf", "venv.tar.gz", "venv"], cwd=directory, check=True)
(directory / "pipeline.py").write_text("""
import numpy as np, rates

class Model:
    def predict(self, inputs, context):
        # The second call and its result are too large to travel with their messages.
        many_rows = np.tile(inputs["x"], (20_000, 1))
        few, many = context.infer_all([("xgboost", {"x": inputs["x"]}), ("xgboost", {"x": many_rows}, "1")])
        return {"y": rates.FACTOR * few["predict"], "last": many["predict"][-3:], "tenant": context.tenant}
""")
outputs = {"y": 3 * boosted, "last": boosted, "tenant": np.array(["shop"], object)}
add_case("pipeline.py", {"x": rows}, outputs, f"--environment={directory / 'venv.tar.gz'}")

(directory / "cases.json").write_text(json.dumps(cases))

"""A perceptron in plain Python: as a class for the workload python, and with a server of its own for program."""

import array
import json
import math
import os
import random
import signal
import socket
from typing import Any

import numpy as np

FEATURE_COUNT = 32
UNIT_COUNT = 48
SOURCE = random.Random(1)
WEIGHTS = [[SOURCE.uniform(-0.3, 0.3) for _ in range(FEATURE_COUNT)] for _ in range(UNIT_COUNT)]
METADATA = {
    "extensions": ["binary_tensor_data"],
    "inputs": [{"name": "x", "datatype": "FP32", "shape": [-1, FEATURE_COUNT]}],
    "outputs": [{"name": "y", "datatype": "FP32", "shape": [-1, 1]}],
}


def predict_row(features: list[float]) -> float:
    return sum(math.tanh(sum(a * b for a, b in zip(unit, features, strict=True))) for unit in WEIGHTS)


class Model:
    def predict(self, inputs: Any, context: Any) -> dict[str, Any]:
        return {"y": np.array([[predict_row(row)] for row in inputs["x"].tolist()], np.float32)}


def answer_inference(body: bytes, json_length: int) -> object:
    values = array.array("f", body[json_length:]).tolist()
    scores = [predict_row(values[start : start + FEATURE_COUNT]) for start in range(0, len(values), FEATURE_COUNT)]
    output = {"name": "y", "datatype": "FP32", "shape": [len(scores), 1], "data": scores}
    return {"id": json.loads(body[:json_length])["id"], "outputs": [output]}


def serve_connection(connection: socket.socket) -> None:
    reader = connection.makefile("rb")
    while request_line := reader.readline():
        headers = {}
        while (line := reader.readline()).strip():
            name, _, value = line.partition(b":")
            headers[name.lower()] = value
        reply: object = METADATA
        if request_line.startswith(b"POST"):
            body = reader.read(int(headers[b"content-length"]))
            reply = answer_inference(body, int(headers[b"inference-header-content-length"]))
        encoded = json.dumps(reply).encode()
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(encoded) + encoded)


def main() -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(os.environ["MODELPOOL_SOCKET"])
    listener.listen()
    while True:
        connection, _ = listener.accept()
        if os.fork() == 0:
            serve_connection(connection)
            os._exit(0)
        connection.close()


if __name__ == "__main__":
    main()

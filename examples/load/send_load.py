"""Sends one REST request to a model again and again, at a mean rate, and prints the outcomes every five seconds.

Requests arrive at random times and do not wait for earlier replies, as those of independent clients do.
It needs only Python's standard library, and suits rates of up to a few hundred requests per second.
"""

import argparse
import http.client
import json
import math
import os
import queue
import random
import threading
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

REPORT_INTERVAL_SECONDS = 5
REQUEST_TIMEOUT_SECONDS = 30
RESULT_OUTCOME = "result"


@dataclass(frozen=True)
class Reply:
    outcome: str
    latency_seconds: float


def read_gateway_address(cluster_directory: Path) -> str:
    nodes = json.loads((cluster_directory / "cluster.json").read_text())["nodes"]
    return str(next(node["http"] for node in nodes if node["role"] == "gateway"))


def send_request(address: str, model: str, body: bytes, replies: "queue.SimpleQueue[Reply]") -> None:
    start_time = time.monotonic()
    connection = http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
    try:
        connection.request("POST", f"/v2/models/{model}/infer", body)
        response = connection.getresponse()
        response.read()
        if response.status == http.HTTPStatus.OK:
            outcome = RESULT_OUTCOME
        else:
            outcome = response.getheader("modelpool-reason", f"HTTP_{response.status}")
    except (OSError, http.client.HTTPException) as error:
        outcome = type(error).__name__
    finally:
        connection.close()
    replies.put(Reply(outcome, time.monotonic() - start_time))


def print_report(model: str, replies: "queue.SimpleQueue[Reply]") -> None:
    received = [replies.get() for _ in range(replies.qsize())]
    latencies = sorted(reply.latency_seconds for reply in received if reply.outcome == RESULT_OUTCOME)
    fields = [f"{len(latencies)} results"]
    if latencies:
        fields.append(f"p99 {1000 * latencies[math.ceil(0.99 * len(latencies)) - 1]:.0f} ms")
    failure_counts = Counter(reply.outcome for reply in received if reply.outcome != RESULT_OUTCOME)
    fields += [f"{count} {outcome}" for outcome, count in failure_counts.most_common()]
    print(f"{time.strftime('%H:%M:%S')} {model}: {', '.join(fields)}", flush=True)


def send_load(address: str, model: str, body: bytes, rate: float, duration_seconds: float) -> None:
    replies: queue.SimpleQueue[Reply] = queue.SimpleQueue()
    send_time = time.monotonic()
    end_time = send_time + duration_seconds
    report_time = send_time + REPORT_INTERVAL_SECONDS
    while report_time <= end_time:
        time.sleep(max(0, min(send_time, report_time) - time.monotonic()))
        if send_time < report_time:
            threading.Thread(target=send_request, args=(address, model, body, replies), daemon=True).start()
            send_time += random.expovariate(rate)
        else:
            print_report(model, replies)
            report_time += REPORT_INTERVAL_SECONDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="the model's name")
    parser.add_argument("request_file", type=Path, help="a request in the JSON format of the REST API")
    parser.add_argument("--rate", type=float, required=True, help="mean requests per second")
    parser.add_argument("--duration", type=float, default=1800, help="seconds until it exits (default: 1800)")
    parser.add_argument(
        "--dir",
        type=Path,
        default=os.environ.get("MODELPOOL_DIR"),
        help="directory of a local cluster without TLS or client keys (default: $MODELPOOL_DIR)",
    )
    arguments = parser.parse_args()
    if arguments.dir is None:
        parser.error("--dir is required if MODELPOOL_DIR is not set")
    if arguments.rate <= 0:
        parser.error(f"--rate must be positive, but is {arguments.rate}")
    body = arguments.request_file.read_bytes()
    send_load(read_gateway_address(arguments.dir), arguments.model, body, arguments.rate, arguments.duration)


if __name__ == "__main__":
    main()

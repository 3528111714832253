"""Unmodified tritonclient and curl, with what each of their requests got."""

import json
import re
import ssl
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy
import tritonclient.grpc
import tritonclient.http
from servers import Endpoint

MODEL = "receipts"
ELEMENT = "receipt " * 256
THREAD_COUNT = 4
PERIOD_SECONDS = 0.05
# A request that takes this long counts as one without a reply.
TIMEOUT_SECONDS = 3
REASON = re.compile(r"\b(QUOTA_EXCEEDED|NO_CAPACITY|POLICY_STALE|DRAINING|DEADLINE|WORKER_LOST|MODEL_FAILED): ")

# Sends one request, and raises an error that describes any reply other than a result.
Sender = Callable[[], object]


def create_grpc_sender(endpoint: Endpoint) -> Sender:
    tls = {"ssl": True, "root_certificates": str(endpoint.authority_file)} if endpoint.authority_file else {}
    client = tritonclient.grpc.InferenceServerClient(f"127.0.0.1:{endpoint.grpc_port}", **tls)
    tensor = tritonclient.grpc.InferInput("input", [1], "BYTES")
    tensor.set_data_from_numpy(numpy.array([ELEMENT], dtype=object))
    return lambda: client.infer(MODEL, [tensor], client_timeout=TIMEOUT_SECONDS)


def create_http_sender(endpoint: Endpoint) -> Sender:
    tls = {"ssl": True, "ssl_context_factory": lambda **_: ssl.create_default_context(cafile=endpoint.authority_file)}
    client = tritonclient.http.InferenceServerClient(
        f"127.0.0.1:{endpoint.http_port}", network_timeout=TIMEOUT_SECONDS, **(tls if endpoint.authority_file else {})
    )
    tensor = tritonclient.http.InferInput("input", [1], "BYTES")
    tensor.set_data_from_numpy(numpy.array([ELEMENT], dtype=object))
    return lambda: client.infer(MODEL, [tensor])


def create_curl_sender(endpoint: Endpoint) -> Sender:
    scheme = "https" if endpoint.authority_file else "http"
    body = json.dumps({"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": [ELEMENT]}]})
    command = ["curl", "--silent", "--fail-with-body", "--noproxy", "*", "--max-time", str(TIMEOUT_SECONDS)]
    command += ["--cacert", str(endpoint.authority_file)] if endpoint.authority_file else []
    command += ["--data", body, f"{scheme}://127.0.0.1:{endpoint.http_port}/v2/models/{MODEL}/infer"]

    def run_curl() -> None:
        run = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        if run.returncode != 0:
            raise OSError(f"curl exited with status {run.returncode}: {run.stdout}")

    return run_curl


SENDERS = {"tritonclient.grpc": create_grpc_sender, "tritonclient.http": create_http_sender, "curl": create_curl_sender}


def send_request(sender: Sender) -> str:
    """Return "result", the reason of another terminal reply, or "no reply"."""
    try:
        sender()
    except Exception as error:  # noqa: BLE001 - each library has errors of its own
        reason = REASON.search(str(error))
        return reason[1] if reason else "no reply"
    return "result"


@contextmanager
def send_requests(label: str, endpoint: Endpoint) -> Iterator[None]:
    """Run every client until the context ends, and then print their outcomes."""
    stopped = threading.Event()
    records: dict[str, list[tuple[str, float]]] = {name: [] for name in SENDERS}

    def run_client(name: str) -> None:
        sender = SENDERS[name](endpoint)
        while not stopped.is_set():
            start = time.monotonic()
            records[name].append((send_request(sender), time.monotonic() - start))
            stopped.wait(start + PERIOD_SECONDS - time.monotonic())

    threads = [threading.Thread(target=run_client, args=(name,)) for name in list(SENDERS) * THREAD_COUNT]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stopped.set()
        for thread in threads:
            thread.join()
    for name, entries in records.items():
        seconds = sorted(duration for _, duration in entries)
        latencies = f"p99 {1000 * seconds[len(seconds) * 99 // 100]:.0f} max {1000 * seconds[-1]:.0f} ms"
        print(label, name, dict(Counter(outcome for outcome, _ in entries)), latencies, flush=True)

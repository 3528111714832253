"""A worker of the static partition: every model is loaded, and each model group has fixed slots.

Usage: static_worker.py PORT TLS_DIRECTORY GROUPS_JSON   It speaks the REST subset that `modelpool bench` sends.
"""

import contextlib
import hashlib
import json
import socket
import ssl
import sys
import threading
import time
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

# Requests that may wait for each slot; further ones get 503, and the proxy tries another worker.
QUEUE_PER_SLOT = {"critical": 1, "standard": 8, "bulk": 3}
HEALTH_HOST = "127.0.0.2"
DATA_START, DATA_END = b'"data":["', b'"]}]}'


class SlotGroup:
    """Slots with a bounded queue."""

    def __init__(self, model: dict[str, Any], slot_count: int) -> None:
        self.model = model
        self.slots = threading.Semaphore(slot_count)
        self.admissions = threading.Semaphore(slot_count * (1 + QUEUE_PER_SLOT[model["priority"]]))

    def run_request(self, name: str, payload: memoryview) -> str | None:
        """Returns None if the queue is full. Hashing is part of the compute time."""
        if not self.admissions.acquire(blocking=False):
            return None
        with self.slots:
            end = time.monotonic() + self.model["compute_ms"] / 1000
            answer = hashlib.sha256(format_header(self.model, name).encode())
            answer.update(payload)
            time.sleep(max(0, end - time.monotonic()))
        self.admissions.release()
        return answer.hexdigest()


GROUPS: dict[str, SlotGroup] = {}


def format_header(model: dict[str, Any], name: str) -> str:
    """Returns the header of the artifact that `modelpool bench` expects behind the model name."""
    header = {"compute_ms": model["compute_ms"], "load_ms": model["load_ms"], "compute": "wait", "key": f"{name}.0"}
    return json.dumps(header, separators=(",", ":"))


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        name = self.path.split("/")[3]
        group = GROUPS.get(name) or GROUPS[name.rpartition("-")[0]]
        # Parsing the payload as JSON would hold the interpreter lock, and so delay the worker's other slot.
        start = body.index(DATA_START) + len(DATA_START)
        answer = group.run_request(name, memoryview(body)[start : -len(DATA_END)])
        reply = {"id": json.loads(body[:start] + DATA_END)["id"], "model_version": "static"}
        self.send_reply(200 if answer else 503, json.dumps(reply | {"outputs": [{"data": [answer]}]}).encode())

    def send_reply(self, status: int, body: bytes) -> None:
        self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))


class Server(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, request: object, client_address: object) -> None:
        """A proxy closes its connection after a timeout, which is expected."""
        if not isinstance(sys.exc_info()[1], OSError):
            traceback.print_exc()


def answer_health_checks(port: int) -> None:
    """Without TLS, because a handshake for each check would cost more CPU time than the requests do."""
    with socket.create_server((HEALTH_HOST, port)) as listener:
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as connection:
                connection.recv(1024)
                connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n")


def main() -> None:
    for model, slot_count in json.loads(sys.argv[3]):
        GROUPS[model["name"]] = SlotGroup(model, slot_count)
    tls_directory = Path(sys.argv[2])
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tls_directory / "ca.crt")
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
    server = Server(("127.0.0.1", int(sys.argv[1])), Handler)
    server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    threading.Thread(target=answer_health_checks, args=[int(sys.argv[1])], daemon=True).start()
    server.serve_forever()


if __name__ == "__main__":
    main()

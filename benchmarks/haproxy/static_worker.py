"""A worker of the static partition: every model is loaded, and each model group has fixed slots.

Usage: static_worker.py PORT GROUP=SLOTS...   It speaks the REST subset that `modelpool bench --endpoints` sends.
"""

import hashlib
import json
import sys
import threading
import time
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

COMPUTE_MS = {"receipt": 30, "invoice": 100, "small": 20}
# Requests that may wait for each slot; further ones get 503, and the proxy tries another worker.
QUEUE_PER_SLOT = {"receipt": 1, "invoice": 3, "small": 8}


class SlotGroup:
    """Slots with a bounded queue."""

    def __init__(self, name: str, slot_count: int) -> None:
        self.compute_ms = COMPUTE_MS[name]
        self.slots = threading.Semaphore(slot_count)
        self.admissions = threading.Semaphore(slot_count * (1 + QUEUE_PER_SLOT[name]))

    def run_request(self) -> bool:
        """Returns False if the queue is full."""
        if not self.admissions.acquire(blocking=False):
            return False
        with self.slots:
            time.sleep(self.compute_ms / 1000)
        self.admissions.release()
        return True


GROUPS: dict[str, SlotGroup] = {}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        self.send_reply(200, b"{}")

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        model = self.path.split("/")[3]
        group = GROUPS[model.split("-")[0]]
        if not group.run_request():
            self.send_reply(503, b"{}")
            return
        header = f'{{"compute_ms":{group.compute_ms},"load_ms":3000,"compute":"wait","key":"{model}.0"}}'
        answer = hashlib.sha256((header + request["inputs"][0]["data"][0]).encode()).hexdigest()
        reply = {"id": request["id"], "model_version": "static", "outputs": [{"data": [answer]}]}
        self.send_reply(200, json.dumps(reply).encode())

    def send_reply(self, status: int, body: bytes) -> None:
        self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))


class Server(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, request: object, client_address: object) -> None:
        """A proxy closes its connection after a timeout, which is expected."""
        if not isinstance(sys.exc_info()[1], ConnectionError):
            traceback.print_exc()


if __name__ == "__main__":
    for argument in sys.argv[2:]:
        group_name, count = argument.split("=")
        GROUPS[group_name] = SlotGroup(group_name, int(count))
    Server(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()

"""A model for the process runtime. It takes a JPEG and returns its mean red, green and blue. Needs Pillow."""

import io
import json
import os
import select
import socketserver
import threading

from PIL import Image, ImageStat

INPUT = {"name": "image", "datatype": "BYTES", "shape": [1]}
OUTPUT = {"name": "color", "datatype": "FP32", "shape": [3]}
# One answer serves for the server's metadata, the model's metadata and its readiness.
METADATA = {"name": "model", "extensions": ["binary_tensor_data"], "inputs": [INPUT], "outputs": [OUTPUT]}


def compute_color(jpeg: bytes) -> list[float]:
    return list(ImageStat.Stat(Image.open(io.BytesIO(jpeg)).convert("RGB")).mean)


class Handler(socketserver.StreamRequestHandler):
    """Reads the worker's HTTP directly, because http.server parses headers as email, which is slow."""

    def handle(self) -> None:
        threading.Thread(target=self.exit_on_cancellation, daemon=True).start()
        while request_line := self.rfile.readline():
            headers = dict(line.lower().split(b":", 1) for line in iter(self.rfile.readline, b"\r\n"))
            if request_line.startswith(b"GET "):
                self.send_json(200, METADATA)
            else:
                self.run_inference(int(headers[b"content-length"]), int(headers[b"inference-header-content-length"]))

    def exit_on_cancellation(self) -> None:
        """The worker cancels a request by closing its half of the connection."""
        poller = select.poll()
        poller.register(self.connection, select.POLLRDHUP)
        poller.poll()
        os._exit(0)

    def send_json(self, status: int, value: object) -> None:
        body = json.dumps(value).encode()
        self.wfile.write(b"HTTP/1.1 %d \r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))

    def run_inference(self, body_bytes: int, json_bytes: int) -> None:
        # The worker has checked the input against METADATA. Its one element follows the JSON and a 4-byte length.
        request = json.loads(self.rfile.read(json_bytes + 4)[:json_bytes])
        jpeg = self.rfile.read(body_bytes - json_bytes - 4)
        try:
            # The worker reuses the connection, and so this process, only if the result repeats the id.
            self.send_json(200, {"id": request.get("id", ""), "outputs": [{**OUTPUT, "data": compute_color(jpeg)}]})
        except OSError as error:
            self.send_json(400, {"error": str(error)})


class Server(socketserver.ForkingMixIn, socketserver.UnixStreamServer):
    """Serves each connection, and so each slot, in a process of its own, which shares what was loaded before."""

    max_children = 1 << 16
    request_queue_size = 1024


if __name__ == "__main__":
    Image.init()
    Server(os.environ["MODELPOOL_SOCKET"], Handler).serve_forever()

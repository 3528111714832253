"""The program of ProcessRuntimeTest. It runs its input as a shell command, and echoes every other input as JSON."""

import json
import os
import socketserver
import subprocess
import sys
from http.server import BaseHTTPRequestHandler

DATATYPES = sys.argv[1:] or ["BYTES"]
TENSORS = [{"name": datatype, "datatype": datatype} for datatype in DATATYPES]


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_json(self, status, value):
        body = json.dumps(value).encode()
        chunks = b"".join(b"%x\r\n%s\r\n" % (len(chunk), chunk) for chunk in (body[:5], body[5:], b""))
        self.wfile.write(b"HTTP/1.1 %d \r\nTransfer-Encoding: chunked\r\n\r\n%s" % (status, chunks))
        # The worker must cope with a server that closes idle connections.
        self.close_connection = True

    def do_GET(self):
        status = 503 if os.path.exists(os.path.expanduser("~/unready")) else 200
        self.send_json(status, {"extensions": [], "inputs": TENSORS, "outputs": TENSORS})

    def do_POST(self):
        inputs = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["inputs"]
        if not sys.argv[1:]:
            command = inputs[0]["data"][0].strip()
            result = subprocess.run(command, shell=True, stdout=subprocess.PIPE, text=True, check=False)
            if result.returncode == 3:
                # The output is the whole response, one byte for each character.
                self.wfile.write(result.stdout.encode("latin-1"))
                return
            if result.returncode != 0:
                self.send_json(400 if result.returncode == 2 else 500, {"error": result.stdout})
                return
            inputs[0]["data"] = [result.stdout]
        self.send_json(200, {"id": None, "outputs": [dict(sorted(tensor.items())) for tensor in inputs]})


socketserver.ThreadingUnixStreamServer(os.environ["MODELPOOL_SOCKET"], Handler).serve_forever()

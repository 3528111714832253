"""The program of BatchingTest. It multiplies x by the parameter factor, rejects -1 and exits on -2."""

import json
import os
import socketserver
from http.server import BaseHTTPRequestHandler


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_json(self, status, value):
        body = json.dumps(value).encode()
        self.wfile.write(b"HTTP/1.1 %d \r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))

    def do_GET(self):
        self.send_json(200, {"inputs": [{"name": "x", "datatype": "INT64", "shape": [-1, -1]}], "outputs": []})

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        (x,) = request["inputs"]
        if -2 in x["data"]:
            os._exit(1)
        if -1 in x["data"]:
            self.send_json(400, {"error": "x has the value -1"})
            return
        factor = request.get("parameters", {}).get("factor", 1)
        outputs = {
            "value": [factor * value for value in x["data"]],
            "row_count": [x["shape"][0]] * len(x["data"]),
            "threads": [int(os.environ["OMP_NUM_THREADS"])] * len(x["data"]),
        }
        names = [output["name"] for output in request.get("outputs", [{"name": "value"}])]
        tensors = [{"name": name, "datatype": "INT64", "shape": x["shape"], "data": outputs[name]} for name in names]
        # These parameters describe the whole request. Those of the factor 2 are often equal for different rows.
        parameters = {2: {"any_odd": any(value % 2 for value in x["data"])}, 3: {"sum": sum(x["data"])}}.get(factor, {})
        self.send_json(200, {"id": request["id"], "outputs": tensors, "parameters": parameters})


socketserver.ThreadingUnixStreamServer(os.environ["MODELPOOL_SOCKET"], Handler).serve_forever()

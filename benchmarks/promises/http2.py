"""A multiplexing client for REST over HTTP/2, with prior knowledge."""

import asyncio
import contextlib

import h2.config
import h2.connection
import h2.events
import h2.exceptions
from history import Request

# Below both the initial flow-control window of 64 KiB and the usual limit of 100 concurrent streams.
MAX_STREAM_COUNT = 90
FRAME_HEADER_BYTES, GOAWAY_FRAME = 9, 7


class Http2Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.writer = writer
        self.state = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
        self.state.initiate_connection()
        self.streams: dict[int, tuple[Request, asyncio.Future[None]]] = {}
        self.is_draining = False
        self.read_task = asyncio.create_task(self.read_frames(reader))

    def has_capacity(self) -> bool:
        has_window = self.state.outbound_flow_control_window > 1024
        return not self.is_draining and has_window and len(self.streams) < MAX_STREAM_COUNT

    async def exchange_request(self, request: Request, address: str) -> None:
        stream_id = self.state.get_next_available_stream_id()
        headers = [(":method", "POST"), (":scheme", "http"), (":authority", address), (":path", request.path)]
        headers += request.build_headers().items()
        self.state.send_headers(stream_id, [*headers, ("content-type", "application/json")])
        self.state.send_data(stream_id, request.build_body().encode(), end_stream=True)
        self.writer.write(self.state.data_to_send())
        completion = asyncio.get_running_loop().create_future()
        self.streams[stream_id] = (request, completion)
        await completion
        request.status = int(request.headers[":status"])

    def finish_stream(self, stream_id: int, error: str | None) -> None:
        completion = self.streams.pop(stream_id)[1]
        with contextlib.suppress(asyncio.InvalidStateError):  # The client's timeout has cancelled it.
            if error:
                completion.set_exception(ConnectionError(error))
            else:
                completion.set_result(None)

    def handle_event(self, event: h2.events.Event) -> None:
        if isinstance(event, h2.events.ResponseReceived):
            self.streams[event.stream_id][0].headers = {str(name): str(value) for name, value in event.headers}
        elif isinstance(event, h2.events.DataReceived):
            self.streams[event.stream_id][0].body += event.data.decode()
            self.state.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
        elif isinstance(event, h2.events.StreamEnded):
            self.finish_stream(event.stream_id, None)
        elif isinstance(event, h2.events.StreamReset) and event.stream_id in self.streams:
            self.finish_stream(event.stream_id, repr(event))

    def handle_frame(self, header: bytes, payload: bytes) -> None:
        """Keeps GOAWAY from h2, which accepts no frame after it, although the streams up to its last id may finish."""
        if header[3] == GOAWAY_FRAME:
            self.is_draining = True
            for stream_id in [stream_id for stream_id in self.streams if stream_id > int.from_bytes(payload[:4])]:
                self.finish_stream(stream_id, f"GOAWAY {payload!r}")
            return
        for event in self.state.receive_data(header + payload):
            self.handle_event(event)
        self.writer.write(self.state.data_to_send())

    async def read_frames(self, reader: asyncio.StreamReader) -> None:
        """Ends with the connection. A second reply on a stream is a protocol error, which fails all open streams."""
        cause = ""
        try:
            while self.streams or not self.is_draining:
                header = await reader.readexactly(FRAME_HEADER_BYTES)
                self.handle_frame(header, await reader.readexactly(int.from_bytes(header[:3])))
        except (OSError, EOFError, h2.exceptions.ProtocolError) as error:
            cause = repr(error)
        self.writer.close()
        for stream_id in list(self.streams):
            self.finish_stream(stream_id, cause)


class Http2Client:
    def __init__(self, address: str) -> None:
        self.address = address
        self.connections: list[Http2Connection] = []

    async def exchange_request(self, request: Request) -> None:
        self.connections = [connection for connection in self.connections if not connection.read_task.done()]
        connection = next((connection for connection in self.connections if connection.has_capacity()), None)
        if connection is None:
            host, port = self.address.split(":")
            connection = Http2Connection(*await asyncio.open_connection(host, int(port)))
            self.connections.append(connection)
        await connection.exchange_request(request, self.address)

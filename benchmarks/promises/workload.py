"""The models of the run, and an open-loop REST load generator."""

import asyncio
import random
import resource
import time
from collections.abc import Awaitable
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from typing import Any

from history import Request

from http2 import Http2Client

CLIENT_TIMEOUT_SECONDS = 30
SURGE_FACTOR = 12
FLOOD_RATE = 2000


@dataclass(frozen=True)
class Model:
    priority: str
    compute_ms: int
    deadline_ms: int
    offered_rate: float
    quota_rate: float
    burst: int
    reserved_replicas: int = 0
    fallback: str | None = None

    def build_entry(self, name: str, digest: str) -> dict[str, Any]:
        entry: dict[str, Any] = {
            "name": name,
            "priority": self.priority,
            "approved_digests": [digest],
            "deadline": f"{self.deadline_ms}ms",
            "quota": {"rate": self.quota_rate, "burst": self.burst},
            "fallback": self.fallback,
        }
        if self.reserved_replicas:
            entry["reserve"] = {"slots": self.reserved_replicas, "replicas": self.reserved_replicas}
        return entry


# "versioned" is rolled out and revoked, "limited" has its quota changed, and the quota rate of "marker" is a counter.
# "light" has a fifth of its quota, the default burst, and one more reserved replica for each worker beyond 10.
MODELS = {
    "critical": Model("critical", 30, 180, 70, 200, 50, 6, "manual-review"),
    "bulk": Model("bulk", 100, 2000, 10, 60, 15, 0, "retry-later"),
    "versioned": Model("standard", 20, 1000, 45, 200, 50, 3),
    "limited": Model("standard", 5, 1000, 45, 20, 10, 2),
    "light": Model("standard", 10, 1000, 20, 100, 25, 2),
    "marker": Model("standard", 5, 1000, 0, 1, 10),
    **{f"small-{index}": Model("standard", 10, 5000, 4 / (index + 1), 2, 10) for index in range(14)},
}

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def exchange_request(request: Request, address: str, idle_connections: list[Connection]) -> None:
    """Sends request once. A second reply would be read by the connection's next request, and fail its hash check."""
    while idle_connections and (idle_connections[-1][0].at_eof() or idle_connections[-1][1].is_closing()):
        idle_connections.pop()[1].close()
    host, port = address.split(":")
    reader, writer = idle_connections.pop() if idle_connections else await asyncio.open_connection(host, int(port))
    try:
        body = request.build_body()
        head = f"POST {request.path} HTTP/1.1\r\nHost: {address}\r\nContent-Length: {len(body)}"
        head += "".join(f"\r\n{name}: {value}" for name, value in request.build_headers().items())
        writer.write(f"{head}\r\n\r\n{body}".encode())
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        request.headers = {name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines)}
        request.body = (await reader.readexactly(int(request.headers["content-length"]))).decode()
        request.status = int(status_line.split()[1])
    except BaseException:
        writer.close()
        raise
    if request.headers.get("connection") == "close" or len(idle_connections) >= 64:
        writer.close()
    else:
        idle_connections.append((reader, writer))


async def record_request(request: Request, exchange: Awaitable[None]) -> None:
    try:
        await asyncio.wait_for(exchange, CLIENT_TIMEOUT_SECONDS)
    except (OSError, EOFError) as error:
        request.body = repr(error)
    request.received = time.monotonic()


async def generate_flood(gateways: dict[str, dict[str, Any]], seconds: float) -> list[Request]:
    """Sends FLOOD_RATE requests a second for the model "limited", in a closed loop of 8 connections per gateway."""
    requests: list[Request] = []
    start = time.monotonic()

    async def send_requests(gateway: str) -> None:
        connections: list[Connection] = []
        while (now := time.monotonic()) < start + seconds:
            request = Request("limited", gateway, f"flood-{len(requests)}", now, now)
            requests.append(request)
            await record_request(request, exchange_request(request, gateways[gateway]["http"], connections))
            await asyncio.sleep(start + len(requests) / FLOOD_RATE - time.monotonic())
        for _, writer in connections:
            writer.close()

    await asyncio.gather(*(send_requests(gateway) for gateway in gateways for _ in range(8)))
    return requests


async def generate_load(
    gateways: dict[str, dict[str, Any]], seed: int, http2_fraction: float, surge: Event, stop: Event
) -> list[Request]:
    """Sends Poisson arrivals until stop is set. The first gateway gets twice the traffic of each other one.

    gateways has the entries of cluster.json. The fraction http2_fraction of the requests uses HTTP/2.
    """
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    generator = random.Random(seed)
    idle_connections: dict[tuple[str, bool], list[Connection]] = {}
    http2_clients = {gateway: Http2Client(entry["grpc"]) for gateway, entry in gateways.items()}
    requests: list[Request] = []
    scheduled = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        while not stop.is_set():
            factors = {"bulk": SURGE_FACTOR if surge.is_set() else 1}
            rates = [model.offered_rate * factors.get(name, 1) for name, model in MODELS.items()]
            scheduled += generator.expovariate(sum(rates))
            await asyncio.sleep(max(0, scheduled - time.monotonic()))
            model = generator.choices(list(MODELS), rates)[0]
            gateway = generator.choice([*gateways, next(iter(gateways))])
            request = Request(model, gateway, f"{seed}-{len(requests)}", scheduled, time.monotonic())
            requests.append(request)
            request.uses_http2 = generator.random() < http2_fraction
            if request.uses_http2:
                exchange = http2_clients[gateway].exchange_request(request)
            else:
                connections = idle_connections.setdefault((gateway, model == "critical"), [])
                exchange = exchange_request(request, gateways[gateway]["http"], connections)
            tasks.create_task(record_request(request, exchange))
    return requests

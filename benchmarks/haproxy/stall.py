#!/usr/bin/env python3
"""Disturbs one gateway or HAProxy that carries 750 receipts/s of 2 KiB over HTTP/1.1 with TLS.

stall-N    Every process of the system is stopped for N seconds. The clients open a connection whenever theirs are
           busy, and close one after a timeout of 1 s. The figure is the time from the resume until receipts are in time.
flood-N    Bulk clients open N connections a second for 6 s, with a full handshake and one request each. The figures are
           the first reply of a new receipt client, and the p99 of the connected ones. Needs h2load.
"""

import asyncio
import contextlib
import hashlib
import json
import math
import os
import random
import re
import ssl
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from harness import (
    H2LOAD_TIMEOUT_SECONDS,
    Cpus,
    Server,
    Session,
    create_parser,
    divide_cpus,
    pin_command,
    run_command,
    start_modelpool,
    stop_processes,
)
from partition import Proxies, start_partition
from static_worker import format_header

RECEIPT = {"name": "receipt-triage", "priority": "critical", "compute_ms": 30, "load_ms": 100, "deadline_ms": 180}
RECEIPT |= {"quota_rps": 900, "reserve_slots": 40, "min_replicas": 6}
INVOICE = {"name": "invoice-classifier", "priority": "bulk", "compute_ms": 100, "load_ms": 100, "deadline_ms": 2000}
INVOICE |= {"quota_rps": 50, "reserve_slots": 8, "min_replicas": 6}
SCENARIO = {"pool": {"workers": 6, "worker_slots": 8}, "models": [RECEIPT, INVOICE], "traffic": []}
RECEIPT_RATE, DEADLINE_SECONDS, TIMEOUT_SECONDS = 750, 0.18, 1.0
CLIENT_PROCESS_COUNT, CONNECTIONS_PER_PROCESS = 2, 300
NEW_CLIENT_RATE, FLOOD_SECONDS = 20, 6
WARM_UP_SECONDS, RECOVERY_SECONDS = 15, 10

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
# The scheduled send time, and the latency; infinite without the right answer.
Sample = tuple[float, float]


def format_body(payload: str) -> str:
    inputs = [{"name": "input", "datatype": "BYTES", "shape": [1], "data": [payload]}]
    return json.dumps({"id": "1", "inputs": inputs}, separators=(",", ":"))


@dataclass
class Client:
    """Open-loop receipts, whose rate rises over the first half of the warm-up."""

    server: Server
    rate: float
    keeps_connections: bool

    async def exchange_receipt(self, connection: Connection) -> bool:
        payload = random.randbytes(1024).hex()
        body, (reader, writer) = format_body(payload), connection
        head = f"POST /v2/models/{RECEIPT['name']}/infer HTTP/1.1\r\nHost: {self.server.http[0]}\r\n"
        writer.write(f"{head}Authorization: {self.authorization}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        length = re.search(rb"(?i)content-length: *(\d+)", await reader.readuntil(b"\r\n\r\n"))
        reply = await reader.readexactly(int(length[1]) if length else 0)
        answer = hashlib.sha256((format_header(RECEIPT, str(RECEIPT["name"])) + payload).encode()).hexdigest()
        return answer.encode() in reply

    async def send_receipt(self, scheduled: float) -> Sample:
        connection = None
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout_at(scheduled + TIMEOUT_SECONDS), self.permits:
                while self.idle and self.idle[-1][0].at_eof():
                    self.idle.pop()
                host, port = self.server.http[0].split(":")
                connection = self.idle.pop() if self.idle else await asyncio.open_connection(host, port, ssl=self.tls)
                is_right = await self.exchange_receipt(connection)
                if self.keeps_connections:
                    self.idle.append(connection)
                else:
                    connection[1].transport.abort()
                return scheduled, time.monotonic() - scheduled if is_right else math.inf
        if connection:
            connection[1].transport.abort()
        return scheduled, math.inf

    async def send_receipts(self, start: float, end: float) -> list[Sample]:
        self.tls = ssl.create_default_context(cafile=self.server.authority_file)
        self.authorization = self.server.read_authorization()
        self.permits = asyncio.Semaphore(CONNECTIONS_PER_PROCESS)
        self.idle: list[Connection] = []
        tasks, scheduled = [], start
        while scheduled < end:
            await asyncio.sleep(scheduled - time.monotonic())
            tasks.append(asyncio.create_task(self.send_receipt(scheduled)))
            scheduled += random.expovariate(self.rate * min(1, 0.1 + 2 * (scheduled - start) / WARM_UP_SECONDS))
        return [await task for task in tasks]

    def run_load(self, start: float, end: float) -> list[Sample]:
        return asyncio.run(self.send_receipts(start, end))


def compute_p99_ms(samples: list[Sample], start: float, end: float) -> str:
    latencies = sorted(latency for scheduled, latency in samples if start <= scheduled < end)
    return f"{1000 * latencies[math.ceil(0.99 * len(latencies)) - 1]:.0f}"


def find_recovery(samples: list[Sample], resume: float, end: float) -> str:
    """Returns the first quarter of a second after resume from which at most 1% of every second's receipts are late."""
    delays = [quarter / 4 for quarter in range(int(4 * (end - resume - 1)))]
    late = [d for d in delays if float(compute_p99_ms(samples, resume + d, resume + d + 1)) > 1000 * DEADLINE_SECONDS]
    return "0" if not late else "never" if late[-1] == delays[-1] else str(late[-1] + 0.25)


def run_flood(session: Session, server: Server, cpus: Cpus, rate: int) -> str:
    """Returns the rate of the connections that got a reply."""
    body_file = session.directory / "body"
    body_file.write_text(format_body("invoice"))
    count, start = rate * FLOOD_SECONDS, time.monotonic()
    command = ["h2load", "--h1", f"https://{server.http[0]}/v2/models/{INVOICE['name']}/infer", f"--data={body_file}"]
    command += [f"--header=authorization: {server.read_authorization()}", f"--clients={count}", f"--requests={count}"]
    command += [f"--rate={rate // 100}", "--rate-period=10ms", "--threads=2", "--connection-active-timeout=1s"]
    output = run_command(pin_command(cpus.load[CLIENT_PROCESS_COUNT:], command), H2LOAD_TIMEOUT_SECONDS)
    statuses = re.findall(r"(\d+) [2-5]xx", output)
    return f"{sum(map(int, statuses)) / (time.monotonic() - start):.0f}"


def run_case(session: Session, server: Server, cpus: Cpus, case: str) -> str:
    kind, amount = case.split("-")[0], int(case.split("-")[1])
    start = time.monotonic() + 1
    fault = start + WARM_UP_SECONDS
    end = fault + (amount + RECOVERY_SECONDS if kind == "stall" else FLOOD_SECONDS)
    with ProcessPoolExecutor(
        initializer=os.sched_setaffinity,
        initargs=(0, cpus.load[:CLIENT_PROCESS_COUNT]),
        max_workers=CLIENT_PROCESS_COUNT + 1,
    ) as pool:
        client = Client(server, RECEIPT_RATE / CLIENT_PROCESS_COUNT, True)
        loads = [pool.submit(client.run_load, start, end) for _ in range(CLIENT_PROCESS_COUNT)]
        new_clients = pool.submit(Client(server, NEW_CLIENT_RATE, False).run_load, start, end)
        time.sleep(fault - time.monotonic())
        if kind == "stall":
            with stop_processes(server.process_groups):
                time.sleep(amount)
        else:
            reply_rate = run_flood(session, server, cpus, amount)
        samples = [sample for load in loads for sample in load.result()]
    figures = f"| {case} p99_before={compute_p99_ms(samples, fault - 4, fault - 0.2)}"
    if kind == "stall":
        return f"{figures} recovery_s={find_recovery(samples, fault + amount, end)}"
    figures += f" p99={compute_p99_ms(samples, fault, end)} flood_replies_per_s={reply_rate}"
    return f"{figures} first_reply_p99={compute_p99_ms(new_clients.result(), fault, end)}"


def main() -> None:
    parser = create_parser(__doc__, 2)
    parser.add_argument("cases", nargs="*", default=["flood-2000", "stall-3", "stall-20"])
    options = parser.parse_intermixed_args()
    if not all(re.fullmatch(r"stall-[1-9]\d*|flood-[1-9]\d*00", case) for case in options.cases):
        parser.error(f"cases are {options.cases}; each must be stall-SECONDS, or flood-RATE with a multiple of 100")
    cpus = divide_cpus(CLIENT_PROCESS_COUNT + 2, options.gateway_cpus)
    with Session() as session:
        if options.system == "haproxy":
            server = start_partition(Proxies(session, options.haproxy_buffer), SCENARIO, 1, cpus, 1)
        else:
            server = start_modelpool(session, SCENARIO, cpus, options.installation)
        figures = [run_case(session, server, cpus, case) for case in options.cases]
    print(f"{options.system} cpus={options.gateway_cpus}", *figures)


if __name__ == "__main__":
    main()

"""Prints the delay of 2 KiB messages through the router, between the "start" line on standard input and the next line."""

import os
import select
import socket
import sys
import time

PAYLOAD_BYTES = 2048


def measure_delays() -> list[float]:
    with socket.create_server((os.environ["LISTEN_HOST"], 0)) as listener:
        client = socket.create_connection((os.environ["ROUTER_HOST"], listener.getsockname()[1]))
        server = listener.accept()[0]
    for end in (client, server):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    samples = []
    while not select.select([sys.stdin], [], [], 0.005)[0]:
        start = time.perf_counter()
        client.sendall(bytes(PAYLOAD_BYTES))
        server.recv(PAYLOAD_BYTES, socket.MSG_WAITALL)
        # One crossing of the queue is what a round trip waits on a duplex link.
        samples.append((time.perf_counter() - start) * 1000)
    return sorted(samples)


def main() -> None:
    sys.stdin.readline()
    samples = measure_delays()
    p50, p99 = (samples[int(len(samples) * share)] for share in (0.5, 0.99))
    print(f"request delay p50 {p50:.1f} ms  p99 {p99:.1f} ms  | {sys.stdin.read().strip()}")


if __name__ == "__main__":
    main()

"""HAProxy with the pool's TLS, client key and quotas, in front of a static partition of a scenario's workers."""

import json
import math
import secrets
import sys
from collections import Counter
from typing import Any

from harness import DIRECTORY, Cpus, Scenario, Server, Session, find_free_ports, find_modelpool, run_command
from static_worker import HEALTH_HOST

# By priority: the timeout of one try, the timeout in the proxy's queue, and that queue's length for each slot.
LIMITS = {"critical": ("80ms", "100ms", 1.0), "standard": ("300ms", "500ms", 5.0), "bulk": ("800ms", "500ms", 0.2)}
# HAProxy speaks no gRPC here, but on HTTP/2 it gets windows as large as a gateway's.
GLOBAL_SECTION = """global
  nbthread {thread_count}
  maxconn 8000
  tune.bufsize {buffer_bytes}
  tune.h2.initial-window-size 1048576
  tune.h2.max-concurrent-streams 1000
  ssl-default-bind-ciphersuites TLS_AES_128_GCM_SHA256
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
defaults
  mode http
  http-reuse always
  timeout client 60s
  timeout connect 5s
  timeout server 60s
"""


class Proxies:
    """Creates the credentials of HAProxy processes, and starts them."""

    def __init__(self, session: Session, buffer_bytes: int) -> None:
        self.session, self.buffer_bytes = session, buffer_bytes
        self.tls_directory = session.directory / "tls"
        options = ["--authority-dir", str(session.directory / "authority"), "--output", str(self.tls_directory)]
        run_command([find_modelpool(), "certificates", "--role", "gateway", "--hosts", "127.0.0.1", *options])
        self.authority_file, bundle = self.tls_directory / "ca.crt", self.tls_directory / "bundle.pem"
        bundle.write_text("".join((self.tls_directory / name).read_text() for name in ("tls.crt", "tls.key")))
        self.mutual_tls = f"ssl crt {bundle} ca-file {self.authority_file} verify required"
        self.client_tls = f"ssl crt {bundle} alpn h2,http/1.1"
        self.key_file = session.directory / "client.key"
        self.key_file.touch(mode=0o600)
        self.key_file.write_text(secrets.token_hex(32))

    def format_frontend(self, port: int) -> str:
        return f"""frontend inference
  bind 127.0.0.1:{port} {self.client_tls}
  monitor-uri /v2/health/ready
  http-request deny deny_status 401 unless {{ hdr(authorization) -m str "Bearer {self.key_file.read_text()}" }}
"""

    def start_proxy(self, cpus: list[int], port: int, sections: str, buffer_bytes: int | None = None) -> int:
        file = self.session.directory / f"haproxy-{port}.cfg"
        size = buffer_bytes or self.buffer_bytes
        file.write_text(GLOBAL_SECTION.format(thread_count=len(cpus), buffer_bytes=size) + sections)
        return self.session.start_process(cpus, ["haproxy", "-db", "-f", file])

    def wait_for_server(self, ports: list[int], process_groups: list[int]) -> Server:
        addresses = [f"127.0.0.1:{port}" for port in ports]
        server = Server(addresses, addresses, self.authority_file, self.key_file, process_groups)
        self.session.wait_until("HAProxy's readiness", server.is_ready)
        return server


def divide_slots(scenario: Scenario, scale: float) -> list[Counter[str]]:
    """Returns each worker's slots by group: a critical reserve, twice a standard group's demand, and bulk the rest."""
    worker_count = round(scenario["pool"]["workers"] * scale)
    slot_count = worker_count * scenario["pool"]["worker_slots"]
    owners: list[str] = []
    for model in sorted(scenario["models"], key=lambda model: list(LIMITS).index(model["priority"])):
        rates = [rate for entry in scenario["traffic"] if entry["model"] == model["name"] for _, rate in entry["rate"]]
        demand = max(rates, default=0) * model["compute_ms"] / 1000
        counts = {"critical": model["reserve_slots"] * scale, "standard": 2 * demand * scale, "bulk": slot_count}
        owners += [model["name"]] * math.ceil(round(counts[model["priority"]], 6))
    return [Counter(owners[index:slot_count:worker_count]) for index in range(worker_count)]


def format_refusal(reason: str, condition: str) -> str:
    headers = f"hdr modelpool-outcome overload hdr modelpool-reason {reason} hdr retry-after 1"
    return f"  http-request return status 429 {headers} if {condition}\n"


def format_group(model: dict[str, Any], quota: float, slots_by_port: dict[int, int], tls: str) -> tuple[str, str]:
    """Returns the group's rules in the frontend, which act before the body is read, and its backend."""
    name = model["name"]
    try_timeout, queue_timeout, queue_per_slot = LIMITS[model["priority"]]
    is_group = f"{{ path_beg /v2/models/{name} }}"
    queue_length = max(8, round(queue_per_slot * sum(slots_by_port.values())))
    rules = f"  http-request track-sc0 int(1) table {name} if {is_group}\n"
    rules += format_refusal("QUOTA_EXCEEDED", f"{is_group} {{ sc_gpc0_rate(0) ge {math.ceil(quota)} }}")
    rules += format_refusal("NO_CAPACITY", f"{is_group} {{ queue({name}) ge {queue_length} }}")
    backend = f"""backend {name}
  stick-table type integer size 1 store gpc0,gpc0_rate(1s)
  http-request sc-inc-gpc0(0)
  balance leastconn
  option http-buffer-request
  option httpchk GET /health
  option redispatch 1
  retries 3
  retry-on conn-failure empty-response response-timeout 503
  timeout connect 50ms
  timeout check 100ms
  timeout server {try_timeout}
  timeout queue {queue_timeout}
"""
    options = f"{tls} pool-purge-delay 10m check no-check-ssl addr {HEALTH_HOST} inter 100ms fall 2 rise 2"
    for port, count in slots_by_port.items():
        backend += f"  server worker-{port} 127.0.0.1:{port} maxconn {count} {options} port {port}\n"
    return rules, backend


def start_partition(proxies: Proxies, scenario: Scenario, scale: float, cpus: Cpus, proxy_count: int) -> Server:
    """The result's process groups are the proxies, and then the workers; the first workers hold the critical model."""
    partition = divide_slots(scenario, scale)
    ports = find_free_ports(proxy_count + len(partition))
    proxy_ports, slots_by_port = ports[:proxy_count], dict(zip(ports[proxy_count:], partition, strict=True))
    workers = []
    for port, slots in slots_by_port.items():
        groups = json.dumps([(model, slots[model["name"]]) for model in scenario["models"] if slots[model["name"]]])
        command = [sys.executable, str(DIRECTORY / "static_worker.py"), str(port), str(proxies.tls_directory), groups]
        workers.append(proxies.session.start_process(cpus.back, command))
    rules = routes = backends = ""
    for model in scenario["models"]:
        # The proxies share no counters, so a critical model gets its whole quota at each.
        quota = model["quota_rps"] * scale * model.get("count", 1)
        quota /= 1 if model["priority"] == "critical" else proxy_count
        servers = {port: slots[model["name"]] for port, slots in slots_by_port.items() if slots[model["name"]]}
        group_rules, backend = format_group(model, quota, servers, proxies.mutual_tls)
        rules, backends = rules + group_rules, backends + backend
        routes += f"  use_backend {model['name']} if {{ path_beg /v2/models/{model['name']} }}\n"
    fronts = [
        proxies.start_proxy(
            cpus.front[index::proxy_count], port, proxies.format_frontend(port) + rules + routes + backends
        )
        for index, port in enumerate(proxy_ports)
    ]
    return proxies.wait_for_server(proxy_ports, fronts + workers)

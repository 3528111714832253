"""The record of one run. Every time is in seconds on the monotonic clock, which all processes share."""

import json
import pickle
from dataclasses import dataclass, field
from pathlib import Path


@dataclass
class Request:
    """One inference request and its reply. status is 0 if the connection failed or timed out."""

    model: str
    gateway: str
    payload: str
    scheduled: float
    sent: float
    received: float = 0.0
    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)
    body: str = ""
    uses_http2: bool = False

    @property
    def path(self) -> str:
        return f"/v2/models/{self.model}/infer"

    def build_headers(self) -> dict[str, str]:
        return {}

    def build_body(self) -> str:
        tensor = {"name": "input", "datatype": "BYTES", "shape": [1], "data": [self.payload]}
        return json.dumps({"id": self.payload, "inputs": [tensor]})

    @property
    def reason(self) -> str:
        return self.headers.get("modelpool-reason", "RESULT" if self.status == 200 else "NO_REPLY")


@dataclass
class Interval:
    """A phase, or a fault of the node named subject. A fault ends when the node is resumed or ready again."""

    kind: str
    subject: str
    start: float
    end: float = float("inf")

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end


@dataclass
class Change:
    """A pool change, from its first attempt to its acknowledgement."""

    kind: str
    value: str
    start: float
    acknowledged: float = float("inf")
    revision: int = 0


@dataclass
class Sample:
    """An observation from source, made at some time between start and end."""

    source: str
    start: float
    end: float
    values: dict[str, int]


@dataclass
class History:
    commit: str
    artifacts: dict[str, tuple[str, str]] = field(default_factory=dict)  # digest -> (model, header line)
    reserved_replicas: dict[str, int] = field(default_factory=dict)
    requests: list[Request] = field(default_factory=list)
    phases: list[Interval] = field(default_factory=list)
    faults: list[Interval] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)
    pool_samples: list[Sample] = field(default_factory=list)
    worker_samples: list[Sample] = field(default_factory=list)
    gateway_samples: list[Sample] = field(default_factory=list)
    replica_samples: list[Sample] = field(default_factory=list)
    warm_up_samples: list[Sample] = field(default_factory=list)
    placement_samples: list[Sample] = field(default_factory=list)  # Counts of events after each fault of the leader.
    power_ups: list[Interval] = field(default_factory=list)  # Each outage, with what the disk held after it.
    recovery_samples: list[Sample] = field(default_factory=list)  # From a fault to the next acknowledged change.
    usage_samples: list[Sample] = field(default_factory=list)
    load_averages: list[float] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    def find_faults(self, prefix: str, start: float, end: float) -> list[Interval]:
        """Returns the faults between start and end of the nodes whose id starts with prefix."""
        return [fault for fault in self.faults if fault.subject.startswith(prefix) and fault.overlaps(start, end)]

    def save(self, path: Path) -> None:
        path.write_bytes(pickle.dumps(self))


def load_history(path: Path) -> History:
    history = pickle.loads(path.read_bytes())
    if not isinstance(history, History):
        raise TypeError(f"{path} holds a {type(history).__name__}, expected a History")
    return history

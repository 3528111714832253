"""The faults and pool changes of a run."""

import asyncio
import contextlib
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event

from cluster import Cluster, Pool
from history import Interval, Sample
from workload import generate_flood


class Scenario:
    def __init__(self, cluster: Cluster, seed: int, surge: Event) -> None:
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.surge = surge
        artifacts = cluster.history.artifacts
        self.active, self.inactive = (digest for digest, (model, _) in artifacts.items() if model == "versioned")
        self.limited_rate = 20
        self.gateways, self.controllers, self.workers = map(cluster.list_nodes, ("gateway", "controller", "worker"))

    @contextlib.contextmanager
    def record_phase(self, name: str) -> Iterator[None]:
        print(f"{time.strftime('%T')} phase {name}", flush=True)
        phase = Interval(name, "", time.monotonic())
        self.cluster.history.phases.append(phase)
        yield
        phase.end = time.monotonic()

    def hold_fault(self, kind: str, nodes: list[str], seconds: float) -> None:
        with self.cluster.inject_fault(kind, nodes):
            time.sleep(seconds)

    def find_critical_worker(self) -> str:
        replicas = self.cluster.history.replica_samples[-1].values
        return self.generator.choice([worker for worker in self.workers if f"critical {worker}" in replicas])

    def start_rollout(self) -> None:
        self.active, self.inactive = self.inactive, self.active
        fields = {"approved_digests": [self.active, self.inactive], "active_digest": self.active}
        self.cluster.change_pool("approve", self.active, lambda pool: pool["versioned"].update(fields))

    def revoke_inactive_digest(self) -> None:
        fields = {"approved_digests": [self.active]}
        self.cluster.change_pool("revoke", self.inactive, lambda pool: pool["versioned"].update(fields))

    def toggle_quota(self) -> None:
        self.limited_rate = 25 - self.limited_rate

        def edit(pool: Pool) -> None:
            pool["limited"]["quota"]["rate"] = self.limited_rate

        self.cluster.change_pool("quota", str(self.limited_rate), edit)

    def run_surge(self) -> None:
        with self.record_phase("surge"):
            self.surge.set()
            time.sleep(6)
            for kind in ("kill", "pause", "isolate"):
                self.hold_fault(kind, [self.find_critical_worker()], 5)
                time.sleep(3)

    def run_gateway_faults(self) -> None:
        """Pauses or kills each gateway in turn, twice, so that every quota's aggregator has both kinds of fault."""
        with self.record_phase("gateways"):
            for offset in range(2):
                for index, gateway in enumerate(self.gateways):
                    self.hold_fault(("pause", "kill")[(index + offset) % 2], [gateway], 1.5)
                    time.sleep(2)

    def run_forced_restore(self) -> None:
        """Loses every controller's disk after a digest and a key of the backup were revoked."""
        cluster, backup = self.cluster, self.cluster.directory / "backup.json"
        cluster.run_modelpool("keys", "create", "before-backup", "--models", "critical")
        cluster.run_modelpool("snapshot", "save", backup)
        cluster.run_modelpool("keys", "create", "after-backup", "--models", "critical")
        cluster.run_modelpool("keys", "revoke", "before-backup")
        self.start_rollout()
        self.revoke_inactive_digest()
        self.toggle_quota()
        time.sleep(5)

        def read_state() -> object:
            return cluster.read_models(), cluster.read_json("/v1/keys")["keys"]

        expected_state = read_state()
        with self.record_phase("restore"), cluster.erase_controllers():
            with contextlib.suppress(subprocess.CalledProcessError):
                cluster.run_modelpool("snapshot", "restore", "--force", backup)
                cluster.history.errors.append("a forced restore approved a revoked digest without --reapprove")
            cluster.run_modelpool("snapshot", "restore", "--force", "--keep-models", backup)
        cluster.expect_equal("models and keys after the forced restore", read_state(), expected_state)

    def run_revocations(self) -> None:
        """Revokes the digest that a faulty node still serves, before any rollout has replaced it."""
        with self.record_phase("revocations"):
            for kind, nodes in (
                ("pause", self.gateways[:1]),
                ("isolate", [self.gateways[1], *self.workers[:5]]),
                ("cut-controllers", [self.gateways[2], *self.workers]),
            ):
                with self.cluster.inject_fault(kind, nodes):
                    self.start_rollout()
                    self.revoke_inactive_digest()
                    self.toggle_quota()
                    time.sleep(6 if kind == "cut-controllers" else 2)
                time.sleep(6)

    def run_maintenance(self) -> None:
        """Rolls the critical model to an unloadable digest and then to a good one, and restarts two of its workers."""
        artifacts = self.cluster.history.artifacts
        old, new, unloadable = (digest for digest, (model, _) in artifacts.items() if model == "critical")

        def activate_digest(digest: str) -> None:
            fields = {"approved_digests": [old, digest], "active_digest": digest}
            self.cluster.change_pool("rollout", digest, lambda pool: pool["critical"].update(fields))

        time.sleep(5)
        with self.record_phase("maintenance"):
            activate_digest(unloadable)
            time.sleep(5)
            activate_digest(new)
            self.cluster.run_modelpool("rollout", "status", "critical", "--wait")
            for _ in range(2):
                self.hold_fault("terminate", [self.find_critical_worker()], 0)
            for signal_number in (signal.SIGKILL, signal.SIGSTOP):
                self.cluster.signal_model_processes(self.find_critical_worker(), signal_number)
                time.sleep(4)

    def run_outages(self) -> None:
        time.sleep(5)
        store = self.cluster.list_nodes("store")
        with self.cluster.inject_fault("kill", store + self.controllers), self.record_phase("outage"):
            time.sleep(6)
            self.hold_fault("kill", self.gateways[:1], 5)
            time.sleep(2)
            self.hold_fault("pause", self.gateways[1:2], 5)

    def run_disk_faults(self) -> None:
        time.sleep(3)
        with self.record_phase("disks"):
            for kind in ("old-disk", "empty-disk"):
                self.hold_fault(kind, [self.cluster.leader], 1)
                time.sleep(2)
                self.hold_fault(f"{kind}/{self.cluster.leader}", self.controllers, 1)
                time.sleep(2)
            # Only the leader and one follower hold the newest changes; then the leader loses them.
            leader = self.cluster.leader
            others = [node for node in self.controllers if node != leader]
            with self.cluster.inject_fault("isolate", others[:1]):
                self.toggle_quota()
                self.cluster.history.faults.append(fault := Interval("old-disk", leader, time.monotonic()))
                self.cluster.signal_node(leader, signal.SIGKILL)
                self.cluster.restart_node(leader, "old-disk")
                self.cluster.signal_node(others[1], signal.SIGSTOP)
            time.sleep(8)
            self.cluster.signal_node(others[1], signal.SIGCONT)
            self.toggle_quota()
            fault.end = time.monotonic()

    def repeat_changes(self, stop: threading.Event) -> None:
        while not stop.wait(3):
            self.start_rollout()
            time.sleep(self.generator.uniform(0, 2))
            self.revoke_inactive_digest()
            self.toggle_quota()

    def run_random_faults(self, seconds: float) -> None:
        """Runs one sequence of faults for each role, and pool changes, all at the same time."""
        stop = threading.Event()
        partition_lock = threading.Lock()

        def repeat_faults(nodes: list[str], seed: float) -> None:
            generator = random.Random(seed)
            while not stop.wait(generator.uniform(1, 4)):
                kinds = ["pause", "isolate", "kill", "terminate", "empty-disk"]
                kind = generator.choice(kinds + (["old-disk"] if nodes == self.controllers else []))
                with partition_lock if kind == "isolate" else contextlib.nullcontext():
                    self.hold_fault(kind, [generator.choice(nodes)], generator.uniform(0.2, 7))

        with self.record_phase("random"), ThreadPoolExecutor() as executor:
            roles = (self.gateways, self.controllers, self.workers)
            futures = [executor.submit(repeat_faults, nodes, self.generator.random()) for nodes in roles]
            futures.append(executor.submit(self.repeat_changes, stop))
            time.sleep(seconds)
            stop.set()
            for future in futures:
                future.result()

    def run_flood(self) -> None:
        """Offers at least 100 times the quota of one model, because the surge is too small to count as an overload."""
        gateways = {gateway: self.cluster.nodes[gateway] for gateway in self.gateways}
        with self.record_phase("flood"):
            self.cluster.history.requests += asyncio.run(generate_flood(gateways, 6))

    @contextlib.contextmanager
    def record_placement(self, description: str) -> Iterator[None]:
        """Counts the workers that the leader loses and the reserved replicas that it loads during the with block."""
        start = time.monotonic()
        cursor = self.cluster.read_json("/v1/events?limit=0")["cursor"]
        yield
        events = self.cluster.read_json(f"/v1/events?limit=10000&after={cursor}")["events"]
        causes = [(event["kind"], event.get("cause")) for event in events]
        values = {"lost": causes.count(("worker", "lost")), "loads": causes.count(("load", "reserve"))}
        self.cluster.history.placement_samples.append(Sample(description, start, time.monotonic(), values))

    def run_leader_faults(self) -> None:
        """Resets each worker's link to the leader three times, and then gives the leader each kind of fault."""
        with self.record_phase("leader"):
            with self.record_placement("reset"):
                for worker in self.workers[:10] * 3:
                    self.cluster.reset_leader_link(worker)
                    time.sleep(0.2)
            for kind in ("kill", "pause", "isolate", "terminate"):
                with self.record_placement(kind):
                    self.hold_fault(kind, [self.cluster.leader], 7)
                    time.sleep(4)

    def run_phases(self, random_seconds: float) -> None:
        for controller in self.controllers:
            self.cluster.copy_disk(controller)
        with self.record_phase("steady"):
            time.sleep(8)
        self.run_surge()
        self.run_gateway_faults()
        self.run_revocations()
        self.run_maintenance()
        self.run_outages()
        self.run_disk_faults()
        self.run_random_faults(random_seconds)
        time.sleep(5)
        self.run_forced_restore()
        time.sleep(7)
        with self.record_phase("recovered"):
            time.sleep(6)
        self.run_flood()
        self.run_leader_faults()

"""Random power cuts, old disks, replaced gateways and partitions in a pool of three zones.

The episodes stay within the assumptions of docs/controllers.md: at most one controller or gateway has an old disk, and
a gateway is replaced only while the two others vote.
"""

import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from history import Sample
from machines import Machines
from scenario import Scenario


class Outages:
    def __init__(self, scenario: Scenario, machines: Machines, seed: int) -> None:
        self.scenario = scenario
        self.machines = machines
        self.cluster = scenario.cluster
        self.generator = random.Random(seed)
        for disk in machines.disks.values():
            disk.save_snapshot()

    def choose_zone(self) -> list[str]:
        """Returns the nodes of one zone, which is the leader's at least half of the time."""
        member = self.generator.choice(self.scenario.controllers)
        zone = self.cluster.nodes[self.generator.choice([member, self.cluster.leader])]["zone"]
        return [node for node, entry in self.cluster.nodes.items() if entry.get("zone") == zone]

    def choose_contents(self, nodes: list[str]) -> dict[str, str]:
        """Chooses what the disks of nodes, which are of one zone, hold when the power returns."""
        choices = {"controller": ["own", "old", "empty"], "gateway": ["own", "old", "empty", "successor"]}
        contents: dict[str, str] = {}
        for node in self.generator.sample(nodes, len(nodes)):
            options = choices.get(self.cluster.nodes[node]["role"], ["own", "own", "empty"])
            contents[node] = self.generator.choice([o for o in options if o != "old" or o not in contents.values()])
        return contents

    def power_on_nodes(self, nodes: list[str], contents: dict[str, str]) -> None:
        """Starts nodes in a random order within up to 5 s. Those that are not in contents have their own disks."""
        gap_seconds = self.generator.uniform(0, 5) / max(1, len(nodes))
        for node in self.generator.sample(nodes, len(nodes)):
            self.machines.power_on(node, contents.get(node, "own"))
            time.sleep(gap_seconds)

    def wait_for_revocation(self, description: str) -> None:
        """Waits until a revocation that begins from now on is acknowledged, and records how long a change took."""
        start, history = time.monotonic(), self.cluster.history

        def list_times(*kinds: str) -> list[float]:
            changes = (change for change in history.changes[-200:] if change.kind in kinds)
            return [change.acknowledged for change in changes if start < change.acknowledged < float("inf")]

        wait_until(f"a revocation after {description}", lambda: bool(list_times("revoke")))
        history.recovery_samples.append(Sample(description, start, min(list_times("marker", "revoke")), {}))

    def wait_for_recovery(self) -> None:
        def has_voters() -> bool:
            gateways = self.cluster.read_json("/v1/gateways")["gateways"]
            return [gateway["voting"] and gateway["connected"] for gateway in gateways] == [True] * 3

        self.machines.wait_until_ready()
        wait_until("the votes of three gateways", has_voters)
        self.wait_for_revocation("the return of all nodes")

    def cut_pool_power(self) -> None:
        """Every node loses power. A zone stays off, except for its controller, until a revocation is acknowledged."""
        absent = [node for node in self.choose_zone() if node not in self.scenario.controllers]
        self.machines.power_off(list(self.cluster.nodes))
        self.power_on_nodes([node for node in self.cluster.nodes if node not in absent], {})
        self.wait_for_revocation("a power cut without one zone")
        self.machines.wait_until_ready()
        self.power_on_nodes(absent, self.choose_contents(absent))

    def cut_pool_power_with_lost_disks(self) -> None:
        """Every node loses power, and one zone's disks may be old or empty. Another zone returns late."""
        contents, late = self.choose_contents(self.choose_zone()), self.choose_zone()
        contents = {node: content.replace("successor", "empty") for node, content in contents.items()}
        self.machines.power_off(list(self.cluster.nodes))
        self.power_on_nodes([node for node in self.cluster.nodes if node not in late], contents)
        time.sleep(self.generator.uniform(0, 15))
        self.power_on_nodes(late, contents)

    def cut_zone_power(self) -> None:
        nodes = self.choose_zone()
        self.machines.power_off(nodes)
        if self.generator.random() < 0.7:
            self.wait_for_revocation("a zone's power cut")
        self.power_on_nodes(nodes, self.choose_contents(nodes))

    def partition_zone(self) -> None:
        with self.machines.partition_nodes(self.choose_zone(), self.generator.choice(["both", "inbound", "outbound"])):
            self.wait_for_revocation("a zone's partition")
            time.sleep(self.generator.uniform(0, 5))

    def restart_controller_in_partition(self) -> None:
        """A controller of the majority loses power while a zone, which keeps running, is cut off."""
        nodes = self.choose_zone()
        controller = self.generator.choice([node for node in self.scenario.controllers if node not in nodes])
        content = self.generator.choice(["own", "own", "old"])
        with self.machines.partition_nodes(nodes, "both"):
            time.sleep(self.generator.uniform(0, 4))
            self.machines.power_off([controller])
            self.machines.power_on(controller, content)
            if content == "own":
                self.wait_for_revocation("a controller's restart in a partition")
            else:
                time.sleep(self.generator.uniform(5, 12))

    def replace_gateways(self) -> None:
        for gateway in self.generator.sample(self.scenario.gateways, self.generator.randint(1, 3)):
            self.machines.power_off([gateway])
            self.machines.power_on(gateway, "successor")
            self.wait_for_recovery()

    def combine_faults(self) -> None:
        """Has every kind of fault once: the pool recovers without a zone that still runs, and later returns changed."""
        nodes = self.choose_zone()
        controller = next(node for node in self.scenario.controllers if node not in nodes)
        with self.machines.partition_nodes(nodes, "both"):
            self.machines.power_off([controller])
            self.machines.power_on(controller)
            self.wait_for_revocation("a controller's restart in a partition")
            self.machines.power_off(nodes)
        contents = {"controller": "old", "gateway": "successor", "worker": "own"}
        for node in nodes:
            self.machines.power_on(node, contents[self.cluster.nodes[node]["role"]])

    def run_episodes(self, episodes: Iterable[Callable[[], None]]) -> None:
        """Runs episodes in turn, beside continual rollouts and revocations."""
        stop = threading.Event()
        with self.scenario.record_phase("zones"), ThreadPoolExecutor() as executor:
            changes = executor.submit(self.scenario.repeat_changes, stop)
            try:
                for episode in episodes:
                    print(f"{time.strftime('%T')} episode {episode.__name__}", flush=True)
                    episode()
                    self.wait_for_recovery()
                    self.generator.choice(list(self.machines.disks.values())).save_snapshot()
            finally:
                stop.set()
                changes.result()

    def run_short_phases(self, random_seconds: float) -> None:
        for controller in self.scenario.controllers:
            self.cluster.copy_disk(controller)
        self.scenario.surge.set()
        self.scenario.run_revocations()
        self.scenario.run_outages()
        self.run_episodes([self.combine_faults])
        self.scenario.run_random_faults(random_seconds)

    def run_random_episodes(self, seconds: float) -> None:
        episodes = [
            self.cut_pool_power,
            self.cut_pool_power_with_lost_disks,
            self.cut_zone_power,
            self.partition_zone,
            self.restart_controller_in_partition,
            self.replace_gateways,
        ]
        deadline = time.monotonic() + seconds

        def draw_episodes() -> Iterator[Callable[[], None]]:
            while time.monotonic() < deadline:
                time.sleep(self.generator.uniform(0, 12))
                yield self.generator.choice(episodes)

        self.run_episodes(draw_episodes())

"""Treats each node of a local cluster as a machine, with a power supply, a block device and a link to the router."""

import contextlib
import fcntl
import itertools
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster, run_command, wait_until
from history import Interval

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_BYTES = 256 << 20
# The launcher gives both ends of every link this address, and turns ARP off.
MAC_ADDRESS = "02:00:00:00:00:01"


class Disk:
    """An ext4 file system on a loop device, mounted as a node's data directory."""

    def __init__(self, mount_point: Path) -> None:
        self.mount_point = mount_point
        self.image = mount_point.with_suffix(".img")
        self.snapshot = mount_point.with_suffix(".snapshot")

    def mount(self, content: str) -> None:
        """Mounts the disk with its "own" content, the "old" content of the last snapshot, or "empty"."""
        # Another program's mount namespace may still hold the file system that was shut down. For the same image file,
        # mount would reuse its loop device and so that file system.
        next_image = self.mount_point.with_suffix(".next")
        if content == "empty":
            self.mount_point.mkdir(parents=True, exist_ok=True)
            next_image.write_bytes(b"")
            os.truncate(next_image, IMAGE_BYTES)
            run_command("mkfs.ext4", "-q", next_image)
        else:
            run_command("cp", "--sparse=always", self.snapshot if content == "old" else self.image, next_image)
        next_image.replace(self.image)
        run_command("mount", "-o", "loop", self.image, self.mount_point)
        if content == "empty":
            (self.mount_point / "lost+found").rmdir()

    def save_snapshot(self) -> None:
        """Copies the blocks, so a node cannot tell the snapshot from its current disk by inodes or change times."""
        run_command("fsfreeze", "--freeze", self.mount_point)
        try:
            run_command("cp", "--sparse=always", self.image, self.snapshot)
        finally:
            run_command("fsfreeze", "--unfreeze", self.mount_point)

    def discard_unsynced_writes(self) -> None:
        """Shuts the file system down without a flush of its journal. Every later operation on it fails."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def unmount(self) -> None:
        def attempt_unmount() -> bool:
            subprocess.run(["umount", "--quiet", self.mount_point], stderr=subprocess.DEVNULL, check=False)
            return not self.mount_point.is_mount()

        wait_until(f"unmount of {self.mount_point}", attempt_unmount)


@contextlib.contextmanager
def mount_disks(directory: Path, nodes: list[str]) -> Iterator[dict[str, Disk]]:
    """Mounts an empty disk for each of nodes, of the cluster that will start in directory."""
    disks = {node: Disk(directory / "nodes" / node) for node in nodes}
    with contextlib.ExitStack() as stack:
        for disk in disks.values():
            stack.callback(disk.unmount)
            disk.mount("empty")
        yield disks


class Machines:
    """Nodes that are not in disks keep their data directory, with unsynced writes, through a power cut."""

    def __init__(self, cluster: Cluster, disks: dict[str, Disk]) -> None:
        self.cluster = cluster
        self.disks = disks
        first_node = next(iter(cluster.nodes))
        self.router = cluster.nodes[first_node]["namespace"].removesuffix(first_node) + "router"
        self.router_address = cluster.run_in_namespace(first_node, "ip", "route", "show", "proto", "kernel").split()[0]
        self.subnet = cluster.run_in_namespace(first_node, "ip", "route", "show", "proto", "boot").split()[0]
        self.rule_priorities = itertools.cycle(range(1, 32000))
        self.successor_numbers = itertools.count(1)
        self.outages: dict[str, tuple[Interval, list[str]]] = {}
        self.starting: list[Interval] = []

    def get_host(self, node: str) -> str:
        return str(self.cluster.nodes[node]["http"].split(":")[0])

    @staticmethod
    def run_ip_commands(namespace: str, commands: list[str]) -> None:
        subprocess.run(["ip", "-n", namespace, "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def format_drop_rules(self, nodes: list[str], direction: str) -> list[str]:
        """Returns the router's rules that drop the packets between nodes and all other nodes. Clients reach both."""
        inbound = [(peer, node) for peer in self.cluster.nodes if peer not in nodes for node in nodes]
        outbound = [(node, peer) for peer, node in inbound]
        pairs = {"inbound": inbound, "outbound": outbound, "both": inbound + outbound}[direction]
        priority = next(self.rule_priorities)
        return [f"priority {priority} from {self.get_host(a)} to {self.get_host(b)} blackhole" for a, b in pairs]

    def change_rules(self, action: str, rules: list[str]) -> None:
        self.run_ip_commands(self.router, [f"rule {action} {rule}" for rule in rules])

    @contextlib.contextmanager
    def partition_nodes(self, nodes: list[str], direction: str) -> Iterator[None]:
        """Cuts nodes off as a group for the with block. direction is "inbound", "outbound" or "both"."""
        print(f"{time.strftime('%T')} partition ({direction}) {' '.join(nodes)}", flush=True)
        faults = [Interval("isolate", node, time.monotonic()) for node in nodes]
        self.cluster.history.faults.extend(faults)
        rules = self.format_drop_rules(nodes, direction)
        self.change_rules("add", rules)
        yield
        self.change_rules("delete", rules)
        for fault in faults:
            fault.end = time.monotonic()

    def power_off(self, nodes: list[str]) -> None:
        """Ends nodes without a packet to any other node, and discards their connections and unsynced writes."""
        print(f"{time.strftime('%T')} power off {' '.join(nodes)}", flush=True)
        for node in nodes:
            self.outages[node] = Interval("kill", node, time.monotonic()), self.format_drop_rules([node], "both")
            self.cluster.history.faults.append(self.outages[node][0])
        self.change_rules("add", [rule for node in nodes for rule in self.outages[node][1]])
        disks = [self.disks[node] for node in nodes if node in self.disks]
        for node in nodes:
            self.cluster.signal_node(node, signal.SIGKILL)
        for disk in disks:
            disk.discard_unsynced_writes()
        wait_until(f"exit of {nodes}", lambda: all(map(self.cluster.has_exited, nodes)))
        for disk in disks:
            disk.unmount()
        for node in nodes:
            self.recreate_namespace(node)

    def recreate_namespace(self, node: str) -> None:
        """A gateway takes an unchanged namespace as proof that its predecessor has exited, which a reboot removes."""
        namespace, host = self.cluster.nodes[node]["namespace"], self.get_host(node)

        def format_link_commands(device: str, address: str, peer_address: str) -> list[str]:
            return [
                f"link set dev {device} addrgenmode none arp off address {MAC_ADDRESS}",
                f"address add {address} peer {peer_address} dev {device}",
                f"link set dev {device} up",
            ]

        self.run_ip_commands(self.router, [f"link delete {node}"])
        run_command("ip", "netns", "delete", namespace)
        run_command("ip", "netns", "add", namespace)
        new_link = f"link add {node} type veth peer name eth0 netns {namespace}"
        self.run_ip_commands(self.router, [new_link, *format_link_commands(node, self.router_address, host)])
        route = f"route add {self.subnet} via {self.router_address}"
        self.run_ip_commands(
            namespace, [*format_link_commands("eth0", host, self.router_address), "link set lo up", route]
        )

    def power_on(self, node: str, content: str = "own") -> None:
        """Starts node. content is that of Disk.mount, or "successor" for an empty disk and a new id."""
        print(f"{time.strftime('%T')} power on {node} ({content})", flush=True)
        fault, rules = self.outages.pop(node)
        self.cluster.history.power_ups.append(Interval(content, node, fault.start, time.monotonic()))
        if content == "successor":
            command = self.cluster.nodes[node]["command"]
            command[command.index("--id") + 1] = f"{node}-successor-{next(self.successor_numbers)}"
            content = "empty"
        self.change_rules("delete", rules)
        if node in self.disks:
            self.disks[node].mount(content)
        self.cluster.restart_node(node, "empty-disk" if content == "empty" and node not in self.disks else "kill")
        self.starting.append(fault)

    def wait_until_ready(self) -> None:
        """Waits for every node that was powered on, and ends its fault when it is ready."""

        def end_faults() -> bool:
            for fault in [fault for fault in self.starting if self.cluster.is_ready(fault.subject)]:
                fault.end = time.monotonic()
                self.starting.remove(fault)
            return not self.starting

        wait_until(f"readiness of {[fault.subject for fault in self.starting]}", end_faults)

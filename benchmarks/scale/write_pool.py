#!/usr/bin/env python3
"""Writes artifacts/, pool.json and traffic.txt for SyntheticNodes.java into the directory that the argument names.

They describe month-end-failover.json during its surge, with 4,000 workers and 40 gateways. An artifact has 16 bytes
for each MiB of its model.
"""

import hashlib
import json
import sys
from pathlib import Path

SCALE = 10


def main() -> None:
    directory = Path(sys.argv[1])
    (directory / "artifacts").mkdir(parents=True)
    scenario = json.loads(Path(__file__).with_name("month-end-failover.json").read_text())
    models: list[dict[str, object]] = []
    traffic_lines: list[str] = []
    for group, traffic in zip(scenario["models"], scenario["traffic"], strict=True):
        count, factor = (group["count"] * SCALE, 1) if "count" in group else (1, SCALE)
        weights = [(index + 1) ** -traffic.get("zipf", 0) for index in range(count)]
        gateway_rate = traffic["rate"][-1][1] / scenario["pool"]["gateways"]
        for index, weight in enumerate(weights):
            name = f"{group['name']}-{index}"
            content = json.dumps({"compute_ms": group["compute_ms"], "key": name}) + "\n"
            artifact = content.ljust(16 * group["size_mib"]).encode()
            (directory / "artifacts" / name).write_bytes(artifact)
            models.append(
                {
                    "name": name,
                    "priority": group["priority"],
                    "approved_digests": ["sha256:" + hashlib.sha256(artifact).hexdigest()],
                    "memory": f"{group['size_mib']}MiB",
                    "deadline": f"{group['deadline_ms']}ms",
                    "quota": {"rate": group["quota_rps"] * SCALE},
                    "reserve": {"slots": group["reserve_slots"] * factor, "replicas": group["min_replicas"] * factor},
                    "standby_replicas": group["standby_replicas"] * factor,
                }
            )
            traffic_lines.append(f"{name} {gateway_rate * weight / sum(weights)} {group['compute_ms']}\n")
    (directory / "pool.json").write_text(json.dumps({"models": models}))
    (directory / "traffic.txt").write_text("".join(traffic_lines))


if __name__ == "__main__":
    main()

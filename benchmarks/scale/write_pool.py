#!/usr/bin/env python3
"""Writes artifacts/, pool.json, traffic.txt and surge.txt for SyntheticNodes.java into the working directory.

They describe month-end-failover.json before and during its surge, with 4,000 workers and 40 gateways. An artifact has
16 bytes for each MiB of its model. The arguments are the number of further models without a reserve, and how many of
those get a request every second.
"""

import hashlib
import json
import sys
from pathlib import Path

SCALE = 10


def main() -> None:
    directory = Path()
    catalog_count, requested_count = map(int, sys.argv[1:])
    (directory / "artifacts").mkdir(parents=True)
    scenario = json.loads(Path(__file__).with_name("month-end-failover.json").read_text())
    gateway_count = scenario["pool"]["gateways"]
    models: list[dict[str, object]] = []
    traffic_lines: dict[str, list[str]] = {"traffic.txt": [], "surge.txt": []}
    for group, traffic in zip(scenario["models"], scenario["traffic"], strict=True):
        count, factor = (group["count"] * SCALE, 1) if "count" in group else (1, SCALE)
        weights = [(index + 1) ** -traffic.get("zipf", 0) for index in range(count)]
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
            for lines, (_, rate) in zip(traffic_lines.values(), (traffic["rate"][0], traffic["rate"][-1]), strict=True):
                lines.append(f"{name} {rate / gateway_count * weight / sum(weights)} {group['compute_ms']}\n")
    template = {key: models[-1][key] for key in ("approved_digests", "memory", "deadline")}
    for index in range(catalog_count):
        models.append(template | {"name": f"catalog-{index}", "quota": {"rate": 10}, "standby_replicas": 0})
    (directory / "pool.json").write_text(json.dumps({"models": models}))
    for file_name, lines in traffic_lines.items():
        lines += [f"catalog-{index} {1 / gateway_count / SCALE} 20\n" for index in range(requested_count)]
        (directory / file_name).write_text("".join(lines))


if __name__ == "__main__":
    main()

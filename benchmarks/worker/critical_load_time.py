#!/usr/bin/env python3
"""Times the load of a critical 512 MiB model that begins together with that of a 2 GiB one, beside saturated slots.

Run it on two CPUs. Both artifacts are in the page cache, and load_ms is 0.
"""

import argparse
import time
from pathlib import Path

from local_pool import start_pool

RUN_COUNT = 4
BUSY_CLIENT_COUNT = 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("installation", type=Path, help="a checkout or an installation")
    with start_pool(parser.parse_args().installation) as pool:
        neighbour, large = pool.push_model("neighbour", 100, 0, 32), pool.push_model("large", 100, 0, 2048)
        critical = pool.push_model("critical", 1, 0, 512) | {"priority": "critical", "deadline": "1s"}
        pool.apply_models(neighbour, critical, large)
        for _ in range(RUN_COUNT):
            pool.apply_models(neighbour)
            with pool.saturate_slots("neighbour", BUSY_CLIENT_COUNT):
                time.sleep(2)
                print(f"{pool.apply_models(neighbour, large, critical):.2f}", end=" ", flush=True)
        print("s")


if __name__ == "__main__":
    main()

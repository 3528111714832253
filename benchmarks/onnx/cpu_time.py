"""Reads the CPU time of processes from /proc."""

import contextlib
from pathlib import Path


def list_descendants(process_id: int) -> list[int]:
    children: list[int] = []
    for thread in Path(f"/proc/{process_id}/task").glob("*"):
        with contextlib.suppress(OSError):
            children += map(int, (thread / "children").read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def read_cpu_seconds(process_ids: list[int]) -> dict[tuple[str, bool], float]:
    """Returns the CPU time of each thread, by its id and whether it is a JIT compiler."""
    seconds = {}
    for process_id in process_ids:
        for thread in Path(f"/proc/{process_id}/task").glob("*"):
            with contextlib.suppress(OSError):
                is_compiler = "Compiler" in (thread / "comm").read_text()
                seconds[thread.name, is_compiler] = int((thread / "schedstat").read_text().split()[0]) / 1e9
    return seconds

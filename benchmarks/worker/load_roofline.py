#!/usr/bin/env python3
"""Times the steps of a load without the product: the hash, the read, the first touch of memory and the copy.

Each line gives the elapsed seconds and the CPU seconds of one thread for a file of --size-mib.
"""

import argparse
import hashlib
import mmap
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

BLOCK_BYTES = 2 << 20
MADV_POPULATE_READ = 22
MADV_POPULATE_WRITE = 23
# A virtual machine may return memory to its host once it has been free for some seconds.
SETTLE_SECONDS = 5


def time_blocks(name: str, size_bytes: int, process_block: Callable[[int], object]) -> None:
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    for offset in range(0, size_bytes, BLOCK_BYTES):
        process_block(offset)
    print(f"{name}: {time.monotonic() - start_time:.2f} s, CPU {time.process_time() - start_cpu_time:.2f} s")


def measure_mapping(name: str, descriptor: int, size_bytes: int) -> None:
    with mmap.mmap(descriptor, size_bytes, prot=mmap.PROT_READ) as mapping, memoryview(mapping) as view:
        mapping.madvise(mmap.MADV_HUGEPAGE)
        time_blocks(f"map, {name}", size_bytes, lambda offset: mapping.madvise(MADV_POPULATE_READ, offset, BLOCK_BYTES))
        time_blocks("hash", size_bytes, lambda offset: hashlib.sha256(view[offset : offset + BLOCK_BYTES]))


def drop_page_cache(descriptor: int) -> None:
    os.fsync(descriptor)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def measure_steps(path: Path, size_bytes: int) -> None:
    block = mmap.mmap(-1, BLOCK_BYTES)
    block.write(os.urandom(BLOCK_BYTES))
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    time_blocks("write the file", size_bytes, lambda offset: os.pwrite(descriptor, block, offset))
    os.fsync(descriptor)
    measure_mapping("from the page cache", descriptor, size_bytes)
    time_blocks("read the page cache", size_bytes, lambda offset: os.preadv(descriptor, [block], offset))
    image = os.memfd_create("image")
    time_blocks("write a memfd, new memory", size_bytes, lambda offset: os.pwrite(image, block, offset))
    time_blocks("free the memfd", BLOCK_BYTES, lambda _: os.ftruncate(image, 0))
    time_blocks("write a memfd, memory just freed", size_bytes, lambda offset: os.pwrite(image, block, offset))
    os.close(image)
    drop_page_cache(descriptor)
    direct = os.open(path, os.O_RDONLY | os.O_DIRECT)
    time_blocks("read the disk with O_DIRECT", size_bytes, lambda offset: os.preadv(direct, [block], offset))
    time.sleep(SETTLE_SECONDS)
    measure_mapping("from the disk, new memory", descriptor, size_bytes)
    drop_page_cache(descriptor)
    measure_mapping("from the disk, memory just freed", descriptor, size_bytes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=2048)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_steps(Path(directory) / "artifact", arguments.size_mib << 20)


if __name__ == "__main__":
    main()

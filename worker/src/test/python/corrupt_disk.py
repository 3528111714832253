"""Replaces bytes in a mounted disk image, and evicts the pages of an unpacked file as memory pressure does."""

import ctypes
import os
import sys
from pathlib import Path

SYS_PIDFD_OPEN = 434
SYS_PROCESS_MADVISE = 440
MADV_PAGEOUT = 21

image_path, pid, file_name, previous_text, next_text = sys.argv[1:]
descriptor = os.open(f"/proc/{pid}/cwd/1/files/{file_name}", os.O_RDONLY)
os.fsync(descriptor)
with open(image_path, "r+b") as image:
    image.seek(image.read().index(previous_text.encode() + b"0000"))
    image.write(next_text.encode())

libc = ctypes.CDLL(None, use_errno=True)
process = libc.syscall(SYS_PIDFD_OPEN, int(pid), 0)
for _ in range(1000):
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if line.endswith(f"/files/{file_name}"):
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            vector = (ctypes.c_size_t * 2)(start, end - start)
            if libc.syscall(SYS_PROCESS_MADVISE, process, vector, ctypes.c_size_t(1), MADV_PAGEOUT, 0) < 0:
                sys.exit(f"process_madvise: {os.strerror(ctypes.get_errno())}")
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    if os.pread(descriptor, len(next_text), 0) == next_text.encode():
        sys.exit(0)
sys.exit(f"the pages of {file_name} were not evicted")

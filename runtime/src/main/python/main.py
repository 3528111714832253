"""Starts the adapter between a replica and its Python model. Arguments: the model's format and its entry file.

Each connection to $MODELPOOL_SOCKET gets an interpreter process of its own, which runs one request at a time. They are
forks of one that has loaded the model, unless the load has left threads or open files, which forks cannot share. Each
then loads the model itself. This process stays small for that case, and imports no library.
"""

import faulthandler
import gc
import os
import shutil
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from pathlib import Path

STANDARD_INPUT = "-"
MFD_CLOEXEC = 1
FORKED, RELOADED = b"f", b"r"


def start_child(action: Callable[[], None]) -> int:
    pid = os.fork()
    if pid == 0:
        status = 1
        try:
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            action()
            status = 0
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(status)
    return pid


def fork_interpreters(
    listener: socket.socket, connection: socket.socket, serve: Callable[[socket.socket], None]
) -> None:
    """Serves `connection` and every further one in a child of its own."""

    def serve_connection() -> None:
        listener.close()
        serve(connection)

    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    while True:
        start_child(serve_connection)
        connection.close()
        connection = listener.accept()[0]


def count_resources() -> tuple[int, int]:
    return len(os.listdir("/proc/self/task")), len(os.listdir("/proc/self/fd"))


def copy_standard_input(name: str) -> tuple[Path, int]:
    """Returns a path and a descriptor of a copy in memory. The verified artifact is readable only during the first load."""
    import ctypes

    # The interpreters of conda lack os.memfd_create.
    descriptor = ctypes.CDLL(None).memfd_create(name.encode(), MFD_CLOEXEC)
    with open(descriptor, "wb", closefd=False) as target:
        shutil.copyfileobj(sys.stdin.buffer, target)
    with open(os.devnull, "rb") as null:
        os.dup2(null.fileno(), 0)
    path = Path.home() / "model" / name
    path.parent.mkdir()
    path.symlink_to(f"/proc/self/fd/{descriptor}")
    return path, descriptor


def main(format_name: str, entry_name: str) -> None:
    faulthandler.enable()
    entry_file, descriptor = Path(entry_name), -1
    if entry_name == STANDARD_INPUT:
        entry_file, descriptor = copy_standard_input("model.py" if format_name == "python_class" else "model")
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(os.environ.pop("MODELPOOL_SOCKET"))
    listener.listen(socket.SOMAXCONN)
    mode_reader, mode_writer = socket.socketpair()

    def free_artifact() -> None:
        # Tracebacks quote the source of a class.
        if descriptor >= 0 and format_name != "python_class":
            os.ftruncate(descriptor, 0)

    def load_first() -> None:
        connection = listener.accept()[0]
        resource_counts = count_resources()
        from modelpool import server

        model = server.load_model(connection, format_name, entry_file)
        if count_resources() != resource_counts:
            mode_writer.sendall(RELOADED)
            listener.close()
            server.serve_requests(connection, model, forked=False)
            return
        mode_writer.sendall(FORKED)
        free_artifact()
        # A collection in a fork would otherwise write to, and so copy, the page of every object.
        gc.freeze()
        fork_interpreters(listener, connection, lambda accepted: server.serve_requests(accepted, model, forked=True))

    def load_again(connection: socket.socket) -> None:
        from modelpool import server

        server.serve_requests(connection, server.load_model(connection, format_name, entry_file), forked=False)

    pid = start_child(load_first)
    mode_writer.close()
    if mode_reader.recv(1) == RELOADED:
        fork_interpreters(listener, listener.accept()[0], load_again)
    status = os.waitpid(pid, 0)[1]
    sys.exit(os.WEXITSTATUS(status) if os.WIFEXITED(status) else 128 + os.WTERMSIG(status))


if __name__ == "__main__":
    main(*sys.argv[1:])

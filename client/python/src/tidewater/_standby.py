from __future__ import annotations

import contextlib
import json
import logging
import os
import re
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO
from urllib.parse import SplitResult

from ._lease_table import TABLE_BYTES, Cover, LeaseTable

LOG = logging.getLogger("tidewater")

# How soon the standby learns a new certificate of a node that the client is not using.
GREETING_S = 60

RESTART_PAUSE_S = 1

FAILED = b"failed\n"

# The standby is a grandchild, so that a handler which waits for all of its process's children does not wait for it.
PROGRAM = f"""
import os, sys
if os.fork():
    os._exit(0)
os.write(2, b"%d\\n" % os.getpid())
try:
    sys.path.append(sys.argv[1])
    from tidewater._standby_process import main
    main()
finally:
    os.write(2, {FAILED!r})
"""


class Standby:
    """Keeps a second process that renews leases while a handler holds the interpreter's lock.

    An `ssl.SSLContext` cannot be handed to another process. So the standby is told each certificate that the client
    has accepted, and accepts no other.
    """

    def __init__(self, nodes: Sequence[SplitResult], token: str | None) -> None:
        self._setup = {"nodes": [node.geturl() for node in nodes], "token": token}
        self._has_tls = any(node.scheme == "https" for node in nodes)
        # Reentrant, as a signal's handler may close the client.
        self._lock = threading.RLock()
        self._certificates: set[str] = set()
        self._process: subprocess.Popen[bytes] | None = None
        self._table: LeaseTable | None = None
        self._locked_table: int | None = None
        self._is_started = False
        self._closed = threading.Event()

    def start(self, greet_nodes: Callable[[], None]) -> None:
        """Returns once the standby needs nothing more of this interpreter. Only Linux shows it that we are paused."""
        if self._is_started or sys.platform != "linux":
            return
        self._is_started = True
        try:
            with contextlib.ExitStack() as files:
                # A Python that was built for an old C library has no memfd_create.
                memory = open(os.memfd_create("tidewater"), "rb") if hasattr(os, "memfd_create") else None
                table = _descriptor_to_pass(memory or tempfile.TemporaryFile(), files)
                status = _descriptor_to_pass(open("/proc/self/stat", "rb"), files)
                os.ftruncate(table, TABLE_BYTES)
                self._table = LeaseTable(table)
                # The standby ends once it gets this lock. No fork inherits it, and an exit or an exec frees it.
                os.lockf(table, os.F_LOCK, 0)
                files.callback(self._end_process)
                with self._lock:
                    self._locked_table = table
                    process = self._spawn(table, status)
                _start_thread(self._supervise, process, files.pop_all(), table, status)
            if self._has_tls:
                _start_thread(self._greet, greet_nodes)
        except (OSError, RuntimeError) as cause:
            _warn_of_absence(cause)

    def trust(self, certificate: str) -> None:
        with self._lock:
            if certificate not in self._certificates:
                self._certificates.add(certificate)
                self._tell(certificate)

    def cover(self, lease: str, extension_ms: int, ends_at: float, renew_until: float) -> Cover:
        return self._table.add(lease, extension_ms, ends_at, renew_until) if self._table else Cover()

    def close(self) -> None:
        with self._lock:
            self._closed.set()
            self._end_process()

    def _end_process(self) -> None:
        """Not by a signal, as the ID of a process that is no child may be another's by now."""
        with self._lock:
            table, self._locked_table = self._locked_table, None
            if table is not None:
                os.lockf(table, os.F_ULOCK, 0)

    def _spawn(self, table: int, status: int) -> subprocess.Popen[bytes]:
        if getattr(sys, "frozen", False) or not re.search("python|pypy", Path(sys.executable or "").name):
            raise OSError(f"{sys.executable} is not a Python interpreter")
        package_root = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
        self._process = subprocess.Popen(
            # Isolated, so that none of the program's own modules or start-up hooks run in it.
            # The last argument only shows in a list of processes whose standby it is.
            [sys.executable, "-I", "-S", "-B", "-c", PROGRAM, package_root, f"standby-of-{os.getpid()}"],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            pass_fds=(table, status),
        )
        self._process.wait()
        # The token goes by the pipe, as anyone can read a command line.
        self._tell(json.dumps({**self._setup, "table": table, "status": status}))
        for certificate in self._certificates:
            self._tell(certificate)
        return self._process

    def _tell(self, line: str) -> None:
        if self._process and self._process.stdin and not self._process.stdin.closed:
            with contextlib.suppress(BrokenPipeError):
                self._process.stdin.write(f"{line}\n".encode())

    def _supervise(
        self, process: subprocess.Popen[bytes], files: contextlib.ExitStack, table: int, status: int
    ) -> None:
        """Logs what the standby says, and replaces one that is killed. One that fails would only fail again."""
        with files:
            while True:
                has_failed = _log_until_end(process)
                with self._lock, process:
                    self._process = None
                if self._closed.wait(RESTART_PAUSE_S):
                    return
                try:
                    if has_failed:
                        raise OSError("the standby has failed")
                    with self._lock:
                        if self._closed.is_set():
                            return
                        process = self._spawn(table, status)
                except OSError as cause:
                    _warn_of_absence(cause)
                    return

    def _greet(self, greet_nodes: Callable[[], None]) -> None:
        """The standby may have to turn to a node that the client has not used."""
        greet_nodes()
        while not self._closed.wait(GREETING_S):
            greet_nodes()


def _log_until_end(process: subprocess.Popen[bytes]) -> bool:
    """Returns whether the standby failed, and was not killed or told to end."""
    has_failed = process.returncode > 0
    own_id = None
    for line in process.stderr or ():
        if own_id is None and line.strip().isdigit():
            own_id = int(line)
        elif line == FAILED:
            has_failed = True
        else:
            LOG.warning("the standby for leases says: %s", line.decode(errors="replace").rstrip())
    # A container's first process inherits every orphan, and must reap it.
    if own_id is not None and os.getpid() == 1:
        with contextlib.suppress(ChildProcessError):
            os.waitpid(own_id, 0)
    return has_failed


def _descriptor_to_pass(file: IO[bytes], files: contextlib.ExitStack) -> int:
    """Moves the file above the numbers of the standard streams, which are free if the program has closed its own."""
    import fcntl  # Windows has none.

    with file:
        descriptor = fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, 3)
    files.callback(os.close, descriptor)
    return descriptor


def _start_thread(task: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=task, args=arguments, name="tidewater-standby", daemon=True).start()


def _warn_of_absence(cause: Exception) -> None:
    LOG.warning("leases will not be renewed while a handler holds the interpreter's lock: %s", cause)

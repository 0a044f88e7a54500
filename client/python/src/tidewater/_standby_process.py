"""The process of a `Standby`. Its input is a line of settings, and then a line for each certificate to accept."""

from __future__ import annotations

import json
import os
import signal
import ssl
import sys
import threading
import time
from functools import partial
from urllib.parse import urlsplit

from ._batcher import Batcher, Verdict
from ._errors import TidewaterError
from ._lease_table import Entry, LeaseTable
from ._nodes import Nodes
from ._outcomes import PATIENCE_SHARE
from ._signals import STOP_SIGNALS

SCAN_S = 0.1

# Short, so that no renewal is still being tried long after the worker was paused.
RENEWAL_TIMEOUT_S = 1

# A worker that has its turns renews when two thirds of a lease are left.
TAKE_OVER_SHARE = 1 / 2


class Renewer:
    """Renews the leases that the worker is late for."""

    def __init__(self, table: LeaseTable, nodes: Nodes) -> None:
        self._table = table
        self._outcomes = Batcher(nodes, "outcomes", RENEWAL_TIMEOUT_S)
        # The leases that await an answer, or are lost.
        self._left_alone: set[str] = set()
        self._has_complained = False

    def scan(self) -> None:
        entries = list(self._table.entries())
        self._left_alone.intersection_update({entry.lease for entry in entries})
        now = time.monotonic()
        for entry in entries:
            extension_s = entry.extension_ms / 1000
            is_late = entry.ends_at - now < TAKE_OVER_SHARE * extension_s
            if is_late and now < entry.renew_until and entry.lease not in self._left_alone:
                self._left_alone.add(entry.lease)
                self._outcomes.send(
                    {"lease": entry.lease, "action": "extend", "lease_ms": entry.extension_ms},
                    partial(self._renewed, entry, now + extension_s),
                    patience=PATIENCE_SHARE * extension_s,
                )

    def _renewed(self, entry: Entry, ends_at: float, result: Verdict) -> None:
        if isinstance(result, TidewaterError):
            if not self._has_complained:
                print(f"a renewal failed: {result}", file=sys.stderr, flush=True)
            self._has_complained = True
            if result.may_pass():
                self._left_alone.discard(entry.lease)
        elif result["status"] == "ok":
            self._has_complained = False
            self._table.note_standby_renewal(entry, ends_at)
            self._left_alone.discard(entry.lease)


def main() -> None:
    # These may go to the whole group, and the worker's jobs run on for its grace.
    for number in STOP_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    setup = json.loads(sys.stdin.readline())
    threading.Thread(target=_end_with_worker, args=[setup["table"]], daemon=True).start()
    certificates: set[str] = set()
    threading.Thread(target=_read_certificates, args=[certificates], daemon=True).start()

    def check(certificate: str) -> None:
        if certificate not in certificates:
            raise ssl.SSLError("the worker has not accepted this certificate")

    # `check` takes the place of the context's own checks, before anything is sent.
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname = False
    tls.verify_mode = ssl.CERT_NONE
    nodes = Nodes([urlsplit(node) for node in setup["nodes"]], setup["token"], tls, check)
    renewer = Renewer(LeaseTable(setup["table"]), nodes)
    while True:
        # A paused worker must lose its jobs.
        if _is_running(setup["status"]):
            renewer.scan()
        time.sleep(SCAN_S)


def _end_with_worker(table: int) -> None:
    """The worker holds the table's lock. Its pipe cannot tell of its end, as its forks may hold that open."""
    os.lockf(table, os.F_LOCK, 0)
    os._exit(0)


def _read_certificates(certificates: set[str]) -> None:
    for line in sys.stdin:
        certificates.add(line.strip())


def _is_running(status: int) -> bool:
    """By the worker's state, as proc(5) spells it."""
    try:
        return os.pread(status, 4096, 0).rpartition(b") ")[2][:1] not in b"Tt"
    except ProcessLookupError:
        return False

"""The leases of started jobs, in memory that a worker shares with its standby. A job thus costs no system call."""

from __future__ import annotations

import mmap
import struct
import threading
from collections.abc import Iterator, MutableSequence
from dataclasses import dataclass
from typing import cast

# Only the pages of rows that have been used take memory.
ROWS_MAX = 1 << 16

# Three times, the length of an extension and the token. Times go by `time.monotonic`, which both processes share.
_ROW = struct.Struct("dddq256p")
_RENEW_UNTIL, _ENDS_AT, _STANDBY_ENDS_AT = range(3)

TABLE_BYTES = ROWS_MAX * _ROW.size


@dataclass(frozen=True)
class Entry:
    """What a row held when the standby read it."""

    row: int
    lease: str
    extension_ms: int
    ends_at: float
    renew_until: float


class LeaseTable:
    """A row is in use while its `renew_until` is above 0. Rows after the first one with no token were never used."""

    def __init__(self, descriptor: int) -> None:
        self._memory = mmap.mmap(descriptor, TABLE_BYTES)
        # Each time is one aligned store, so the other process never reads half of one.
        self._times = cast(MutableSequence[float], memoryview(self._memory).cast("d"))
        self._lock = threading.Lock()
        self._rows_used = 0
        self._freed_rows: list[int] = []

    def add(self, lease: str, extension_ms: int, ends_at: float, renew_until: float) -> Cover:
        """For the worker. A full table covers no more."""
        content = _ROW.pack(0, ends_at, 0, extension_ms, lease.encode())
        with self._lock:
            row = self._freed_rows.pop() if self._freed_rows else self._rows_used
            if row == ROWS_MAX:
                return Cover()
            self._rows_used = max(self._rows_used, row + 1)
            self._memory[row * _ROW.size : (row + 1) * _ROW.size] = content
            self._set(row, _RENEW_UNTIL, renew_until)
        return Cover(self, row)

    def entries(self) -> Iterator[Entry]:
        """For the standby. Leaves out a row that the worker changes while it is read."""
        for row in range(ROWS_MAX):
            entry = self._read(row)
            if not entry.lease:
                return
            if entry.renew_until > 0 and entry == self._read(row):
                yield entry

    def note_standby_renewal(self, entry: Entry, ends_at: float) -> None:
        if self._read(entry.row).lease == entry.lease:
            self._set(entry.row, _STANDBY_ENDS_AT, ends_at)

    def _free(self, row: int) -> None:
        self._set(row, _RENEW_UNTIL, 0)
        self._freed_rows.append(row)

    def _set(self, row: int, time: int, value: float) -> None:
        self._times[row * _ROW.size // 8 + time] = value

    def _get(self, row: int, time: int) -> float:
        return self._times[row * _ROW.size // 8 + time]

    def _read(self, row: int) -> Entry:
        renew_until, ends_at, standby_ends_at, extension_ms, lease = _ROW.unpack_from(self._memory, row * _ROW.size)
        return Entry(row, lease.decode(errors="replace"), extension_ms, max(ends_at, standby_ends_at), renew_until)


class Cover:
    """A run's row. With no table, or once it has ended, it does nothing."""

    def __init__(self, table: LeaseTable | None = None, row: int = 0) -> None:
        self._table = table
        self._row = row
        self._lock = threading.Lock()

    def note_renewal(self, ends_at: float) -> None:
        with self._lock:
            if self._table:
                self._table._set(self._row, _ENDS_AT, ends_at)

    def standby_ends_at(self) -> float:
        """When the lease ends by the standby's last renewal, or 0."""
        with self._lock:
            return self._table._get(self._row, _STANDBY_ENDS_AT) if self._table else 0

    def end(self) -> None:
        with self._lock:
            if self._table:
                self._table._free(self._row)
            self._table = None

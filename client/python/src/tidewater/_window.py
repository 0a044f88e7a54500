from __future__ import annotations

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from ._errors import Json, TidewaterError, Unknown

BYTES_MIN = 128 << 10
BYTES_MAX = 8 << 20

# Well within the time for which a reply is awaited.
TARGET_S = 8

# For how long a node holds a batch that has an item for a stopped shard.
HELD_S = 15

Verdicts = list[Json | TidewaterError]


@dataclass(eq=False)
class _Sample:
    """The requests that were answered while one was open, and when the first of them began."""

    size: int
    since: float


class Window:
    """Keeps the open requests to what the link carries in a few seconds. With more, all would time out together."""

    def __init__(self) -> None:
        self.size = BYTES_MIN
        self._changed = threading.Condition()
        self._used = 0
        self._samples: set[_Sample] = set()

    def await_room(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._used < self.size)

    def carry(self, size: int, post: Callable[[], Verdicts]) -> Verdicts:
        with self._changed:
            self.await_room()
            began = time.monotonic()
            sample = _Sample(0, began)
            self._samples.add(sample)
            self._used += size
        verdicts = None
        try:
            verdicts = post()
            return verdicts
        finally:
            with self._changed:
                self.size = int(max(BYTES_MIN, min(BYTES_MAX, self._next_size(size, began, sample, verdicts))))
                self._samples.remove(sample)
                self._used -= size
                self._changed.notify_all()

    def _next_size(self, size: int, began: float, sample: _Sample, verdicts: Verdicts | None) -> float:
        now = time.monotonic()
        if verdicts is None:
            return min(self.size, self._used) / 2 if now - began > TARGET_S else self.size
        for each in self._samples:
            each.size += size
            each.since = min(each.since, began)
        if any(isinstance(verdict, Unknown) for verdict in verdicts):
            return self.size + (size if now - began < HELD_S + TARGET_S / 2 else -size / 2)
        return sample.size * TARGET_S / max(now - sample.since, 0.001)

from __future__ import annotations

import threading
import time
from collections.abc import Callable

from ._batcher import Batcher, Verdict
from ._errors import Json
from ._nodes import Nodes

BULKY_CHARS_MIN = 1000

# Enough to keep every sender busy.
BACKLOG_CHARS_MAX = 4 << 20

# One that takes longer may be for a stopped shard, which must not stop the workers.
BACKLOG_S_MAX = 15


def _size_of(outcome: Json) -> int:
    return len(outcome.get("result_base64") or outcome.get("error") or "")


def is_bulky(outcome: Json) -> bool:
    """Whether it may wait for long, behind others of its size."""
    return _size_of(outcome) >= BULKY_CHARS_MIN


class Outcomes:
    """Reports a client's outcomes. Bulky ones have a line of their own, so that they hold up no renewal."""

    def __init__(self, nodes: Nodes, timeout: float) -> None:
        self._small = Batcher(nodes, "outcomes", timeout)
        self._bulky = Batcher(nodes, "outcomes", timeout)
        self._lock = threading.Lock()
        # The size of each unconfirmed one, and until when it counts.
        self._backlog: dict[object, tuple[int, float]] = {}

    def send(self, outcome: Json, done: Callable[[Verdict], None], written: threading.Event | None = None) -> None:
        if not is_bulky(outcome):
            self._small.send(outcome, done, written)
            return
        key = object()

        def ended(verdict: Verdict) -> None:
            with self._lock:
                del self._backlog[key]
            done(verdict)

        with self._lock:
            self._backlog[key] = _size_of(outcome), time.monotonic() + BACKLOG_S_MAX
        self._bulky.send(outcome, ended)

    def has_room(self) -> bool:
        """Whether workers may take more jobs."""
        now = time.monotonic()
        with self._lock:
            return sum(size for size, until in self._backlog.values() if until > now) <= BACKLOG_CHARS_MAX

    def flush(self) -> None:
        self._bulky.flush()
        self._small.flush()

    def close(self) -> None:
        self._bulky.close()
        self._small.close()

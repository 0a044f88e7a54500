from __future__ import annotations

import json
import threading
from collections.abc import Callable

from ._batcher import Batcher, Verdict
from ._errors import Json
from ._nodes import Nodes
from ._window import Window

BULKY_CHARS_MIN = 1000

# Enough to keep every sender busy.
BACKLOG_CHARS_MAX = 4 << 20

# The leases of that backlog are renewed over the same link, three times in each lease's length.
BACKLOG_RENEWALS_PER_S_MAX = 400

# Renewals wait behind these.
SMALL_BACKLOG_CHARS_MAX = 256 << 10

# Of a lease. Two thirds are left when an outcome is sent, so its copy is still in time.
PATIENCE_SHARE = 1 / 4

# A timeout that suits calls may end within one try at a silent node, and the job would then run again.
TIMEOUT_S_MIN = 60


def _size_of(outcome: Json) -> int:
    follow_ups = json.dumps(outcome["enqueue"]) if "enqueue" in outcome else ""
    return len(outcome.get("result_base64") or outcome.get("error") or "") + len(follow_ups)


def _weight_of_renewals(lease_ms: int) -> int:
    """The share of the backlog that one lease's renewals take up."""
    return BACKLOG_CHARS_MAX * 3000 // (lease_ms * BACKLOG_RENEWALS_PER_S_MAX)


def is_bulky(outcome: Json) -> bool:
    """Whether it may wait for long, behind others of its size."""
    return _size_of(outcome) >= BULKY_CHARS_MIN


class Outcomes:
    """Reports a client's outcomes. Bulky ones have a line of their own, so that they hold up no renewal."""

    def __init__(self, nodes: Nodes, timeout: float) -> None:
        timeout = max(timeout, TIMEOUT_S_MIN)
        self._small = Batcher(nodes, "outcomes", timeout)
        self._bulky = Batcher(nodes, "outcomes", timeout, Window())

    def send(
        self, outcome: Json, lease_ms: int, done: Callable[[Verdict], None], written: threading.Event | None = None
    ) -> None:
        if is_bulky(outcome):
            self._bulky.send(outcome, done, weight=max(_size_of(outcome), _weight_of_renewals(lease_ms)))
        else:
            self._small.send(outcome, done, written, PATIENCE_SHARE * lease_ms / 1000, _size_of(outcome))

    def has_room(self) -> bool:
        """Whether workers may take more jobs."""
        return self._bulky.backlog <= BACKLOG_CHARS_MAX and self._small.backlog <= SMALL_BACKLOG_CHARS_MAX

    def flush(self) -> None:
        self._bulky.flush()
        self._small.flush()

    def close(self) -> None:
        self._bulky.close()
        self._small.close()

from __future__ import annotations

import base64
import contextlib
import inspect
import logging
import math
import threading
import time
import traceback
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial

from ._batcher import Batcher
from ._errors import JobFailure, Json, NotDone, TidewaterError
from ._suspects import end_turn

LOG = logging.getLogger("tidewater")

# More than a node keeps of an error's two ends.
ERROR_END_CHARS = 2000

# A policy may grant more at first than an extension can.
EXTENSION_MS_MAX = 12 * 3_600_000

# With no node in reach, a job that can expire starts untold.
TELLING_S_MAX = 1.0


@dataclass(frozen=True)
class Job:
    """`cancelled` is set when the lease is lost, `max_run_ms` has passed, or a shutdown's grace has ended.

    Returning after that does not complete the job.
    """

    id: str
    queue: str
    type: str
    payload: bytes
    headers: Mapping[str, str]
    attempt: int
    cancelled: threading.Event

    @property
    def text(self) -> str:
        return self.payload.decode()


Handler = Callable[[Job], object]


class _Cancelled(threading.Event):
    """Notes whether it was found set, after which the handler may have given up."""

    seen = False

    def is_set(self) -> bool:
        self.seen = self.seen or super().is_set()
        return self.seen

    def wait(self, timeout: float | None = None) -> bool:
        return super().wait(timeout) and self.is_set()


class Run:
    """One attempt at one job. It renews the lease until it has reported its one outcome."""

    def __init__(self, delivery: Json, outcomes: Batcher, ended: Callable[[Run], None]) -> None:
        payload = (
            delivery["payload"].encode() if "payload" in delivery else base64.b64decode(delivery["payload_base64"])
        )
        self._cancelled = _Cancelled()
        self.job = Job(
            delivery["id"],
            delivery["queue"],
            delivery["type"],
            payload,
            delivery.get("headers", {}),
            delivery["attempt"],
            self._cancelled,
        )
        self._lease: str = delivery["lease"]
        self._extension_ms: int = min(delivery["lease_ms"], EXTENSION_MS_MAX)
        self._outcomes = outcomes
        self._ended = ended
        self._has_outcome = threading.Lock()
        self._renewing = False
        self._stale = False
        self._expires = bool(delivery.get("expires"))
        self._renew_at = time.monotonic() + self._extension_ms / 3000
        self._lease_ends_at: float = time.monotonic() + delivery["lease_ms"] / 1000
        self._overrun_at: float = time.monotonic() + delivery["max_run_ms"] / 1000

    def handle(self, handler: Handler) -> None:
        outcome: Json = {"action": "complete"}
        if self._expires:
            self._tell_of_start()
        try:
            result = handler(self.job)
            if inspect.isawaitable(result):
                raise TypeError("a handler must not be async; call asyncio.run inside it")
            if inspect.isgenerator(result) or inspect.isasyncgen(result):
                raise TypeError("a handler must not be a generator")
        except BaseException as raised:
            outcome = _outcome_of(raised)
        end_turn(self._lease)
        self._end({"action": "release"} if self._cancelled.seen else outcome)

    def release(self) -> None:
        """Gives the job back uncharged, whatever its handler goes on to do."""
        self._end({"action": "release"})
        self.job.cancelled.set()

    def due_at(self) -> float:
        return min(self._renew_at, self._overrun_at, self._lease_ends_at)

    def tick(self, now: float) -> None:
        if now >= self._overrun_at:
            LOG.error("job %r ran for longer than max_run_ms; its slot is taken until its handler returns", self.job.id)
            self._end({"action": "fail", "error": "it ran for longer than max_run_ms"})
            self.job.cancelled.set()
        elif now >= self._lease_ends_at:
            self._lease_ends_at = math.inf
            self.job.cancelled.set()
        elif now >= self._renew_at:
            self._renew_at = now + self._extension_ms / 3000
            if not self._renewing and not self._stale:
                self._renew(now)

    def _tell_of_start(self) -> None:
        """Only a renewal keeps a job from expiring half done. It leaves first, as the handler may end the process."""
        written = threading.Event()
        with contextlib.suppress(NotDone):
            self._renew(time.monotonic(), written)
            written.wait(TELLING_S_MAX)

    def _renew(self, now: float, written: threading.Event | None = None) -> None:
        self._renewing = True
        self._outcomes.send(
            {"lease": self._lease, "action": "extend", "lease_ms": self._extension_ms},
            partial(self._renewed, now + self._extension_ms / 1000),
            written,
        )

    def _renewed(self, ends_at: float, result: Json | TidewaterError) -> None:
        self._renewing = False
        self._reported(result)
        if isinstance(result, TidewaterError):
            return
        if result["status"] == "stale":
            self._stale = True
            self.job.cancelled.set()
        else:
            self._lease_ends_at = max(self._lease_ends_at, ends_at)

    def _end(self, outcome: Json) -> None:
        if self._has_outcome.acquire(blocking=False):
            with contextlib.suppress(NotDone):
                self._outcomes.send({"lease": self._lease, **outcome}, self._reported)
            self._ended(self)

    def _reported(self, result: Json | TidewaterError) -> None:
        if isinstance(result, TidewaterError):
            LOG.warning("an outcome of job %r was not confirmed: %s", self.job.id, result)


def _outcome_of(raised: BaseException) -> Json:
    if isinstance(raised, JobFailure):
        outcome = dict(raised.outcome)
    else:
        outcome = {"action": "fail", "error": "".join(traceback.format_exception(raised))}
    error = str(outcome.get("error", ""))
    outcome["error"] = (
        error if len(error) <= 2 * ERROR_END_CHARS else error[:ERROR_END_CHARS] + error[-ERROR_END_CHARS:]
    )
    return outcome

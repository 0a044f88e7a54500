from __future__ import annotations

import base64
import contextlib
import inspect
import logging
import threading
import time
import traceback
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from ._batcher import Batcher
from ._errors import JobFailure, Json, NotDone, TidewaterError

LOG = logging.getLogger("tidewater")

# More than a node keeps of an error's two ends.
ERROR_END_CHARS = 2000


@dataclass(frozen=True)
class Job:
    """`cancelled` is set when the lease is lost, `max_run_ms` has passed, or a shutdown's grace has ended."""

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


class Run:
    """One attempt at one job. It renews the lease until it has reported its one outcome."""

    def __init__(self, delivery: Json, outcomes: Batcher, ended: Callable[[Run], None]) -> None:
        payload = (
            delivery["payload"].encode() if "payload" in delivery else base64.b64decode(delivery["payload_base64"])
        )
        self.job = Job(
            delivery["id"],
            delivery["queue"],
            delivery["type"],
            payload,
            delivery.get("headers", {}),
            delivery["attempt"],
            threading.Event(),
        )
        self._lease: str = delivery["lease"]
        self._lease_ms: int = delivery["lease_ms"]
        self._outcomes = outcomes
        self._ended = ended
        self._has_outcome = threading.Lock()
        self._renewing = False
        self._renew_at = time.monotonic() + self._lease_ms / 3000
        self._overrun_at: float = time.monotonic() + delivery["max_run_ms"] / 1000

    def handle(self, handler: Handler) -> None:
        try:
            if inspect.isawaitable(handler(self.job)):
                raise TypeError("a handler must not be async; call asyncio.run inside it")
            self._end({"action": "complete"})
        except BaseException as raised:
            self._end(_outcome_of(raised))

    def release(self) -> None:
        """Gives the job back uncharged, whatever its handler goes on to do."""
        self._end({"action": "release"})
        self.job.cancelled.set()

    def due_at(self) -> float:
        return min(self._renew_at, self._overrun_at)

    def tick(self, now: float) -> None:
        if now >= self._overrun_at:
            LOG.error("job %r ran for longer than max_run_ms; its slot is taken until its handler returns", self.job.id)
            self._end({"action": "fail", "error": "it ran for longer than max_run_ms"})
            self.job.cancelled.set()
        elif now >= self._renew_at:
            self._renew_at = now + self._lease_ms / 3000
            if not self._renewing and not self.job.cancelled.is_set():
                self._renewing = True
                self._outcomes.send(
                    {"lease": self._lease, "action": "extend", "lease_ms": self._lease_ms}, self._renewed
                )

    def _renewed(self, result: Json | TidewaterError) -> None:
        self._renewing = False
        self._reported(result)
        if not isinstance(result, TidewaterError) and result["status"] == "stale":
            self.job.cancelled.set()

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

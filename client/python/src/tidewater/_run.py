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
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import Literal

from ._errors import JobFailure, Json, NotDone, TidewaterError
from ._freshness import FRESH_S, Freshness
from ._lease_table import Cover
from ._outcomes import Outcomes, is_bulky
from ._standby import Standby
from ._suspects import end_turn

LOG = logging.getLogger("tidewater")

# More than a node keeps of an error's two ends.
ERROR_END_CHARS = 2000

# A policy may grant more at first than an extension can.
EXTENSION_MS_MAX = 12 * 3_600_000

RESULT_BYTES_MAX = 64 << 10

Priority = Literal["high", "normal", "low"]


@dataclass(frozen=True)
class Job:
    """`cancelled` is set when the lease is lost, `max_run_ms` has passed, or a shutdown's grace has ended.

    Returning after that does not complete the job. `sequence` rises with each job of an order key.
    """

    id: str
    queue: str
    type: str
    payload: bytes
    headers: Mapping[str, str]
    attempt: int
    cancelled: threading.Event
    tenant: str | None = None
    priority: Priority = "normal"
    order_key: str | None = None
    sequence: int | None = None
    _result: Json = field(default_factory=dict, init=False, repr=False, compare=False)

    @property
    def text(self) -> str:
        return self.payload.decode()

    def set_result(self, result: str | bytes) -> None:
        """Sets what a look-up shows under `keep_finished_ms`. Over 64 KiB, it raises a permanent failure."""
        try:
            data = result.encode() if isinstance(result, str) else bytes(memoryview(result))
        except (TypeError, UnicodeError):
            raise JobFailure.permanent("result must be bytes or valid Unicode") from None
        if len(data) > RESULT_BYTES_MAX:
            raise JobFailure.permanent(f"result must be at most {RESULT_BYTES_MAX} bytes, got {len(data)}")
        self._result["result_base64"] = base64.b64encode(data).decode()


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

    def __init__(
        self, delivery: Json, sent_at: float, outcomes: Outcomes, standby: Standby, ended: Callable[[Run], None]
    ) -> None:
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
            delivery.get("tenant"),
            delivery.get("priority", "normal"),
            delivery.get("order_key"),
            delivery.get("sequence"),
        )
        self._lease: str = delivery["lease"]
        self._extension_ms: int = min(delivery["lease_ms"], EXTENSION_MS_MAX)
        self._outcomes = outcomes
        self._standby = standby
        self._cover = Cover()
        self._is_reported = False
        self._ended = ended
        self._has_outcome = threading.Lock()
        self._deciding = threading.Lock()
        self._starts: bool | None = None
        self._renewing = False
        self._stale = False
        self._owes_start = bool(delivery.get("expires"))
        self._freshness = Freshness(sent_at, delivery.get("start_within_ms", math.inf) / 1000)
        self._has_deadline = "start_within_ms" in delivery
        self._max_run_s: float = delivery["max_run_ms"] / 1000
        self._renew_at = sent_at + self._extension_ms / 3000
        self._lease_ends_at: float = sent_at + delivery["lease_ms"] / 1000
        self._overrun_at = math.inf

    def handle(self, handler: Handler, watch: Callable[[Run], None]) -> None:
        """`watch` is called once the run has its times."""
        if not self._decide_start(self._may_start()):
            end_turn(self._lease)
            self.release()
            return
        self._overrun_at = time.monotonic() + self._max_run_s
        self._cover = self._standby.cover(self._lease, self._extension_ms, self._lease_ends_at, self._overrun_at)
        if self._is_reported:  # It was given back just now.
            self._cover.end()
        watch(self)
        try:
            result = handler(self.job)
            if inspect.isawaitable(result):
                raise TypeError("a handler must not be async; call asyncio.run inside it")
            if inspect.isgenerator(result) or inspect.isasyncgen(result):
                raise TypeError("a handler must not be a generator")
            outcome = {"action": "complete", **self.job._result}
        except BaseException as raised:
            outcome = _outcome_of(raised)
        end_turn(self._lease)
        self._end({"action": "release"} if self._cancelled.seen else outcome)

    def release(self) -> None:
        """Gives the job back uncharged, whatever its handler goes on to do."""
        unseen = {} if self._decide_start(False) else {"precedes_start": True}
        self._end({"action": "release", **unseen})
        self.job.cancelled.set()

    def _decide_start(self, starts: bool) -> bool:
        """The first decision stands, so the handler is never called for a job that went back as unseen."""
        with self._deciding:
            if self._starts is None:
                self._starts = starts
            return self._starts

    def due_at(self) -> float:
        """Never before it has started: until then its checks renew the lease, and may yet find it alive."""
        if self._overrun_at == math.inf:
            return math.inf
        if self._has_outcome.locked():
            return self._renew_at
        return min(self._renew_at, self._overrun_at, self._lease_ends_at)

    def tick(self, now: float) -> None:
        if now < self.due_at():
            return
        running = not self._has_outcome.locked()
        self._lease_ends_at = max(self._lease_ends_at, self._cover.standby_ends_at())
        if running and now >= self._overrun_at:
            LOG.error("job %r ran for longer than max_run_ms; its slot is taken until its handler returns", self.job.id)
            self._end({"action": "fail", "error": "it ran for longer than max_run_ms"})
            self.job.cancelled.set()
        elif running and now >= self._lease_ends_at:
            self._lease_ends_at = math.inf
            self.job.cancelled.set()
        elif now >= self._renew_at:
            self._renew_at = now + self._extension_ms / 3000
            if not self._renewing and not self._stale:
                self._renew()

    def _may_start(self) -> bool:
        with contextlib.suppress(NotDone):
            while not self._has_outcome.locked():
                if self._freshness.holds():
                    if not self._owes_start:
                        return True
                    self._tell_of_start()
                    continue
                asked_at = time.monotonic()
                if not self._renew().result() or self._freshness.has_expired():
                    break
                self._renew_at = asked_at + self._extension_ms / 3000
                self._freshness.checked(asked_at)
        return False

    def _tell_of_start(self) -> None:
        """Only a renewal keeps a job from expiring half done. It leaves first: the handler may end the process."""
        self._owes_start = False
        written = threading.Event()
        self._renew(written)
        written.wait(FRESH_S)

    def _renew(self, written: threading.Event | None = None) -> Future[bool]:
        self._renewing = True
        holds: Future[bool] = Future()
        precedes = {"precedes_start": True} if self._owes_start and self._has_deadline else {}
        self._outcomes.send(
            {"lease": self._lease, "action": "extend", "lease_ms": self._extension_ms, **precedes},
            self._extension_ms,
            partial(self._renewed, time.monotonic() + self._extension_ms / 1000, holds),
            written,
        )
        return holds

    def _renewed(self, ends_at: float, holds: Future[bool], result: Json | TidewaterError) -> None:
        self._renewing = False
        self._warn_if_unconfirmed(result)
        status = None if isinstance(result, TidewaterError) else result["status"]
        if status == "stale":
            self._stale = True
            self._cover.end()
            if not self._has_outcome.locked():
                self.job.cancelled.set()
        elif status == "ok":
            self._lease_ends_at = max(self._lease_ends_at, ends_at)
            self._cover.note_renewal(ends_at)
        holds.set_result(status == "ok")

    def _end(self, outcome: Json) -> None:
        if not self._has_outcome.acquire(blocking=False):
            return
        # A bulky outcome may wait its turn for longer than the lease.
        renews_on = False
        try:
            bulky = is_bulky(outcome)
            self._outcomes.send(
                {"lease": self._lease, **outcome}, self._extension_ms, self._reported_last if bulky else self._reported
            )
            renews_on = bulky
        finally:
            if not renews_on:
                self._ended(self)

    def _reported_last(self, result: Json | TidewaterError) -> None:
        self._ended(self)
        self._reported(result)

    def _reported(self, result: Json | TidewaterError) -> None:
        """The cover lasts until now, as another handler may take the interpreter's lock before the outcome has left."""
        self._is_reported = True
        self._cover.end()
        self._warn_if_unconfirmed(result)

    def _warn_if_unconfirmed(self, result: Json | TidewaterError) -> None:
        if isinstance(result, TidewaterError):
            LOG.warning("an outcome of job %r was not confirmed: %s", self.job.id, result)


def _outcome_of(raised: BaseException) -> Json:
    outcome: Json = {"action": "fail"}
    try:
        if isinstance(raised, JobFailure):
            outcome = dict(raised.outcome)
            error = str(outcome.get("error", ""))
        else:
            error = "".join(traceback.format_exception(raised))
    except BaseException:
        error = "the handler raised something that cannot be shown"
    outcome["error"] = (
        error if len(error) <= 2 * ERROR_END_CHARS else error[:ERROR_END_CHARS] + error[-ERROR_END_CHARS:]
    )
    return outcome

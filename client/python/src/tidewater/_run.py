from __future__ import annotations

import base64
import contextlib
import inspect
import json
import logging
import math
import threading
import time
import traceback
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from ._errors import JobFailure, Json, NotDone, TidewaterError
from ._follow_ups import failure_of_oversized
from ._freshness import FRESH_S, Freshness
from ._lease_table import Cover
from ._new_job import JobOptions, Priority, form_of
from ._outcomes import Outcomes, is_bulky
from ._standby import Standby
from ._suspects import end_turn

if TYPE_CHECKING:
    from typing_extensions import Unpack

LOG = logging.getLogger("tidewater")

# More than a node keeps of an error's two ends.
ERROR_END_CHARS = 2000

# A policy may grant more at first than an extension can.
EXTENSION_MS_MAX = 12 * 3_600_000

RESULT_BYTES_MAX = 64 << 10

# For follow-ups that a proxy will not pass on. The job waits uncharged, as it does for those that have no room.
NO_ROOM = {"action": "release", "retry_in_ms": 10_000}


@dataclass(frozen=True)
class Progress:
    """How a batch's parts have ended."""

    parts: int
    completed: int
    dead: int
    cancelled: int


@dataclass(frozen=True)
class Job:
    """`cancelled` is set when the lease is lost, `max_run_ms` has passed, or a shutdown's grace has ended.

    Returning after that does not complete the job. `sequence` rises with each job of an order key.
    A part has its `batch` and its number, and a batch's final job has `progress`.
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
    batch: str | None = None
    part: int | None = None
    progress: Progress | None = None
    _completion: Json = field(default_factory=dict, init=False, repr=False, compare=False)
    _failure: Json = field(default_factory=dict, init=False, repr=False, compare=False)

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
        self._completion["result_base64"] = base64.b64encode(data).decode()

    def then_enqueue(self, type: str, payload: str | bytes = "", **options: Unpack[JobOptions]) -> None:
        """Adds a job that is saved exactly once, in the step that completes this one. It takes no `id` or order key."""
        # What JSON cannot write must fail the handler, and not the outcome.
        follow_up = json.loads(json.dumps(form_of(type, payload, options), allow_nan=False))
        self._completion.setdefault("enqueue", []).append(follow_up)
        self._completion["settle_if_refused"] = True

    def set_failure(self, error: BaseException) -> None:
        """For a `Bulk` handler: this job ends as if its handler had raised the error, whatever the call does."""
        self._failure.clear()
        self._failure.update(_outcome_of(error))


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
            delivery.get("batch"),
            delivery.get("part"),
            _progress_of(delivery["progress"]) if "progress" in delivery else None,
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
        self.owes_start = bool(delivery.get("expires"))
        self._freshness = Freshness(sent_at, delivery.get("start_within_ms", math.inf) / 1000)
        self._has_deadline = "start_within_ms" in delivery
        self._max_run_s: float = delivery["max_run_ms"] / 1000
        self._renew_at = sent_at + self._extension_ms / 3000
        self._lease_ends_at: float = sent_at + delivery["lease_ms"] / 1000
        self._overrun_at = math.inf
        # One that waits for a bulk call may do so for longer than its lease.
        self.renews_before_start = False

    @property
    def has_ended(self) -> bool:
        return self._has_outcome.locked()

    def handle(self, handler: Handler, watch: Callable[[Run], None]) -> None:
        if self.begin(self._may_start(), watch):
            self.conclude(failure_of(partial(handler, self.job)))

    def begin(self, may_start: bool, watch: Callable[[Run], None]) -> bool:
        """Gives the job back unless its handler is to be called now. `watch` is called once the run has its times."""
        if not self._decide_start(may_start):
            end_turn(self._lease)
            self.release()
            return False
        self._overrun_at = time.monotonic() + self._max_run_s
        self._cover = self._standby.cover(self._lease, self._extension_ms, self._lease_ends_at, self._overrun_at)
        if self._is_reported:  # It was given back just now.
            self._cover.end()
        watch(self)
        return True

    def conclude(self, failure: Json | None) -> None:
        end_turn(self._lease)
        failure = self.job._failure or failure or failure_of_oversized(self.job._completion.get("enqueue", []))
        outcome = failure or {"action": "complete", **self.job._completion}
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
        """Its lease cannot run out before its start, as a check may yet find it alive."""
        if self._overrun_at == math.inf:
            return self._renew_at if self.renews_before_start else math.inf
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
        elif running and self._overrun_at < math.inf and now >= self._lease_ends_at:
            self._lease_ends_at = math.inf
            self.job.cancelled.set()
        elif now >= self._renew_at:
            self._renew_at = now + self._extension_ms / 3000
            if not self._renewing and not self._stale:
                self._renew()

    def _may_start(self) -> bool:
        with contextlib.suppress(NotDone):
            while not self.has_ended:
                if not self.is_fresh():
                    if not self.check().result():
                        break
                elif self.owes_start:
                    self.tell_of_start().wait(FRESH_S)
                else:
                    return True
        return False

    def is_fresh(self) -> bool:
        return self._freshness.holds()

    def check(self) -> Future[bool]:
        """Asks the cluster whether the job may still start."""
        asked_at = time.monotonic()
        passed: Future[bool] = Future()

        def answered(holds: Future[bool]) -> None:
            self._renew_at = asked_at + self._extension_ms / 3000
            self._freshness.checked(asked_at)
            passed.set_result(holds.result() and not self._freshness.has_expired())

        self._renew(is_check=True).add_done_callback(answered)
        return passed

    def tell_of_start(self) -> threading.Event:
        """Only a renewal keeps a job from expiring half done. It must leave first: the handler may crash."""
        self.owes_start = False
        written = threading.Event()
        self._renew(written)
        return written

    def _renew(self, written: threading.Event | None = None, is_check: bool = False) -> Future[bool]:
        self._renewing = True
        holds: Future[bool] = Future()
        precedes = {"precedes_start": True} if is_check or (self.owes_start and self._has_deadline) else {}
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
        if isinstance(result, TidewaterError) and result.code == "too_large" and "enqueue" in self.job._completion:
            with contextlib.suppress(NotDone):
                self._outcomes.send({"lease": self._lease, **NO_ROOM}, self._extension_ms, self._warn_if_unconfirmed)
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


def failure_of(call: Callable[[], object]) -> Json | None:
    """Calls a handler, and gives the outcome of its failure, if it fails."""
    try:
        result = call()
        if inspect.isawaitable(result):
            raise TypeError("a handler must not be async; call asyncio.run inside it")
        if inspect.isgenerator(result) or inspect.isasyncgen(result):
            raise TypeError("a handler must not be a generator")
    except BaseException as raised:
        return _outcome_of(raised)
    return None


def _progress_of(form: Json) -> Progress:
    return Progress(form["parts"], form["completed"], form["dead"], form["cancelled"])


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

from __future__ import annotations

import json
import secrets
import time
from collections.abc import Callable
from datetime import datetime

from ._errors import BoundRequired, Json, NotDone, TidewaterError, Unknown, millis
from ._job_requests import is_no_such_job, try_job
from ._nodes import Nodes, pause_s

# Well within the time for which a reply is awaited.
RUN_S = 2
WAIT_S = 10

TRIES_MAX = 9999

ENDED = ("dead", "completed", "cancelled")

AFTER_EVERY_JOB_MS = 2**53 - 1


class Removals:
    """Every try names the jobs that the call first saw, so one that arrives late removes no others."""

    def __init__(self, nodes: Nodes, timeout: float) -> None:
        self._nodes = nodes
        self._timeout = timeout

    def await_end(self, job_id: str, scope: dict[str, str], wait: float) -> Json | None:
        if not wait >= 0:
            raise NotDone("invalid", f"wait must be a number from 0, got {wait}")
        deadline, left = time.monotonic() + wait, wait
        job = self._ask_about("GET", job_id, scope, self._deadline())
        while job and job["state"] not in ENDED and left > 0:
            part = min(left, WAIT_S)
            query = {**scope, "key": job["key"], "wait_ms": str(millis(part))}
            job = self._ask_about("GET", job_id, query, self._deadline() + part)
            left = deadline - time.monotonic()
        return job

    def cancel(self, job_id: str, scope: dict[str, str], key: str | None) -> bool:
        deadline = self._deadline()
        if key is not None:
            return self._ask_about("DELETE", job_id, {**scope, "key": key}, deadline) is not None
        while job := self._ask_about("GET", job_id, scope, deadline):
            if job["state"] in ENDED or job["key"] == key:
                break
            key = job["key"]
            if self._ask_about("DELETE", job_id, {**scope, "key": job["key"]}, deadline):
                return True
        return False

    def remove_all(self, path: str, counted: str, names: Json, since: datetime | None, before: datetime | None) -> int:
        from_ms, to_ms = _time_ms("since", since, 0), _time_ms("before", before, AFTER_EVERY_JOB_MS)
        bound = self._bound(path, counted, names)
        to_ms = min(to_ms, bound.to_ms)
        jobs: Json = {**names, "from_ms": from_ms, "to_ms": to_ms, "run_ms": millis(min(RUN_S, self._timeout / 4))}
        if bound.cursor:
            jobs["cursor"] = bound.cursor
        name, steps, count = secrets.token_hex(8), 0, 0
        while True:
            steps += 1
            step = f"{name},{steps}"
            reply = self._ask(path, jobs, counted, self._deadline(), changes=True, begun=count > 0, step=step)
            count += reply[counted]
            if "cursor" not in reply:
                return count
            jobs["cursor"] = reply["cursor"]

    def _bound(self, path: str, counted: str, names: Json) -> BoundRequired:
        """No job is as late as this `from_ms`, so a node that asks for no bound removes nothing."""
        no_jobs = {**names, "from_ms": AFTER_EVERY_JOB_MS, "run_ms": 1}
        try:
            self._ask(path, no_jobs, counted, self._deadline(), changes=False)
        except BoundRequired as refusal:
            return refusal
        raise NotDone("unsupported", "the node gave no bound for the removal")

    def _deadline(self) -> float:
        return time.monotonic() + self._timeout

    def _ask_about(self, method: str, job_id: str, query: dict[str, str], deadline: float) -> Json | None:
        try:
            return _persist(lambda _: try_job(self._nodes, method, job_id, query, deadline), deadline, method != "GET")
        except NotDone as error:
            if is_no_such_job(error):
                return None
            raise

    def _ask(
        self,
        path: str,
        body: Json,
        field: str,
        deadline: float,
        *,
        changes: bool,
        begun: bool = False,
        step: str = "",
    ) -> Json:
        """With a `step`, the count includes the tries whose replies were lost."""
        text = json.dumps(body).encode()

        def attempt(number: int) -> Json:
            headers = {"Tidewater-Step": f"{step},{min(number, TRIES_MAX)}"} if step else None
            return self._nodes.post(path, text, answer_has=field, deadline=deadline, headers=headers)

        return _persist(attempt, deadline, changes, begun)


def _persist(attempt: Callable[[int], Json], deadline: float, changes: bool, begun: bool = False) -> Json:
    may_be_done, failures = begun, 0
    while True:
        try:
            return attempt(failures + 1)
        except TidewaterError as error:
            may_be_done |= changes and isinstance(error, Unknown)
            if error.may_pass():
                time.sleep(max(0, min(pause_s(failures), deadline - time.monotonic())))
            if not error.may_pass() or time.monotonic() >= deadline:
                if may_be_done and isinstance(error, NotDone):
                    raise Unknown(error.code, error.message) from error
                raise
        failures += 1


def _time_ms(name: str, moment: datetime | None, if_none: int) -> int:
    if moment is None:
        return if_none
    if moment.tzinfo is None:
        raise NotDone("invalid", f"{name} must have a time zone")
    return millis(moment.timestamp()) or 0

from __future__ import annotations

import json
import time
from datetime import datetime
from urllib.parse import quote, urlencode

from ._errors import BoundRequired, Json, NotDone, TidewaterError, Unknown, millis
from ._nodes import Nodes, pause_s

# Well within the time for which a reply is awaited.
RUN_MS = 2000
WAIT_S = 10

ENDED = ("dead", "completed", "cancelled")

AFTER_EVERY_JOB_MS = 2**53 - 1


class Removals:
    """Every try names the jobs that the call first saw, so one that arrives late removes no others."""

    def __init__(self, nodes: Nodes, timeout: float) -> None:
        self._nodes = nodes
        self._timeout = timeout

    def look_up(self, job_id: str, scope: dict[str, str]) -> Json | None:
        return self._ask_about("GET", job_id, scope)

    def await_end(self, job_id: str, scope: dict[str, str], wait: float) -> Json | None:
        if not wait >= 0:
            raise NotDone("invalid", f"wait must be a number from 0, got {wait}")
        deadline, left = time.monotonic() + wait, wait
        job = self.look_up(job_id, scope)
        while job and job["state"] not in ENDED and left > 0:
            job = self.look_up(job_id, {**scope, "key": job["key"], "wait_ms": str(millis(min(left, WAIT_S)))})
            left = deadline - time.monotonic()
        return job

    def cancel(self, job_id: str, scope: dict[str, str], key: str | None) -> bool:
        if key is not None:
            return self._ask_about("DELETE", job_id, {**scope, "key": key}) is not None
        while (job := self.look_up(job_id, scope)) and job["state"] not in ENDED and job["key"] != key:
            key = job["key"]
            if self.cancel(job_id, scope, key):
                return True
        return False

    def remove_all(self, path: str, counted: str, names: Json, since: datetime | None, before: datetime | None) -> int:
        from_ms, to_ms = _time_ms("since", since, 0), _time_ms("before", before, AFTER_EVERY_JOB_MS)
        jobs = {**names, "from_ms": from_ms, "to_ms": min(to_ms, self._bound(path, counted, names)), "run_ms": RUN_MS}
        count = 0
        while True:
            reply = self._ask("POST", path, jobs, counted, changes=True, begun=count > 0)
            count += reply[counted]
            if "cursor" not in reply:
                return count
            jobs["cursor"] = reply["cursor"]

    def _bound(self, path: str, counted: str, names: Json) -> int:
        """No job is as late as this `from_ms`, so a node that asks for no bound removes nothing."""
        try:
            self._ask("POST", path, {**names, "from_ms": AFTER_EVERY_JOB_MS, "run_ms": 1}, counted, changes=False)
        except BoundRequired as refusal:
            return refusal.to_ms
        raise NotDone("unsupported", "the node runs a release before 0.3.0")

    def _ask_about(self, method: str, job_id: str, query: dict[str, str]) -> Json | None:
        path = f"/v1/jobs/{quote(job_id, safe='')}?{urlencode(query)}"
        try:
            return self._ask(method, path, None, "key", changes=method != "GET")
        except NotDone as error:
            if error.code == "not_found":
                return None
            raise

    def _ask(
        self, method: str, path: str, body: Json | None, field: str, *, changes: bool, begun: bool = False
    ) -> Json:
        deadline = time.monotonic() + self._timeout
        text = b"" if body is None else json.dumps(body).encode()
        may_be_done, failures = begun, 0
        while True:
            try:
                return self._nodes.post(path, text, method=method, answer_has=field)
            except TidewaterError as error:
                may_be_done |= changes and isinstance(error, Unknown)
                if not error.may_pass() or time.monotonic() > deadline:
                    if may_be_done and isinstance(error, NotDone):
                        raise Unknown(error.code, error.message) from error
                    raise
            time.sleep(pause_s(failures))
            failures += 1


def _time_ms(name: str, moment: datetime | None, if_none: int) -> int:
    if moment is None:
        return if_none
    if moment.tzinfo is None:
        raise NotDone("invalid", f"{name} must have a time zone")
    return millis(moment.timestamp()) or 0

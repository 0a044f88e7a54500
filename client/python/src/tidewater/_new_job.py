from __future__ import annotations

import base64
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Literal, TypedDict

from ._errors import Json, NotDone, millis
from ._trace import with_trace

Priority = Literal["high", "normal", "low"]


class JobOptions(TypedDict, total=False):
    """What a job may have beside its type and payload. Times are in seconds."""

    id: str | None
    queue: str
    delay: float | None
    due_at: datetime | None
    expires_in: float | None
    if_running: Literal["run_again"] | None
    max_delay: float | None
    tenant: str | None
    priority: Priority | None
    order_key: str | None
    headers: Mapping[str, str] | None
    parts: int | Literal["open"] | None
    after: Literal["completed", "finished"] | None
    parts_timeout: float | None
    batch: str | None
    part: int | None


@dataclass(frozen=True)
class Receipt:
    """Either status means that the job is saved. The ID includes any order key. A final job has a `batch`."""

    id: str
    status: Literal["saved", "duplicate"]
    batch: str | None = None


_SPANS = ("delay", "expires_in", "max_delay", "parts_timeout")


def form_of(type: str, payload: str | bytes, options: JobOptions) -> Json:
    """The job as the HTTP API takes it."""
    if unknown := options.keys() - JobOptions.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown)!r}")
    form: Json = {"type": type, **options, "headers": with_trace(options.get("headers") or {}) or None}
    for name in _SPANS:
        form[name + "_ms"] = millis(form.pop(name, None))
    if due_at := form.pop("due_at", None):
        if due_at.tzinfo is None:
            raise NotDone("invalid", "due_at must have a time zone", options.get("id"))
        form["due_at_ms"] = millis(due_at.timestamp())
    if isinstance(payload, bytes):
        form["payload_base64"] = base64.b64encode(payload).decode()
    else:
        form["payload"] = payload
    return {name: value for name, value in form.items() if value is not None}

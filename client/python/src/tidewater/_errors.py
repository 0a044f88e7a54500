from __future__ import annotations

import math
from typing import Any

Json = dict[str, Any]

# A node refuses an outcome with a longer wait.
WAIT_S_MAX = 10 * 366 * 86_400


class TidewaterError(Exception):
    """`job_id` is the ID of the job that was being enqueued, if one was."""

    def __init__(self, code: str, message: str, job_id: str | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.job_id = job_id

    def __str__(self) -> str:
        return self.message

    def may_pass(self) -> bool:
        return isinstance(self, Unknown) or self.code == "unreachable"


class NotDone(TidewaterError):
    """The call had no effect."""


class BoundRequired(NotDone):
    """The refusal of a bulk removal that has no end, with the one to use. A cursor leaves out silent shards."""

    def __init__(self, message: str, to_ms: int, cursor: str | None = None) -> None:
        super().__init__("bound_required", message)
        self.to_ms = to_ms
        self.cursor = cursor


class Unknown(TidewaterError):
    """The call may have taken effect. Enqueue again with `job_id`."""


class JobFailure(Exception):
    """Raised by a handler to say what becomes of its job. Anything else is retried by the policy."""

    def __init__(self, outcome: Json) -> None:
        super().__init__(outcome.get("error", ""))
        self.outcome = outcome

    def __reduce__(self) -> tuple[type[JobFailure], tuple[Json], Json]:
        # A process pool pickles it, and by default would rebuild it from its text.
        return type(self), (self.outcome,), vars(self)

    @classmethod
    def retry_in(cls, seconds: float, error: str) -> JobFailure:
        """The job is retried after this wait, if it has an attempt left."""
        return cls({"action": "fail", "error": error, "retry_in_ms": _wait_ms(seconds)})

    @classmethod
    def permanent(cls, error: str) -> JobFailure:
        """The job becomes a dead letter."""
        return cls({"action": "fail", "error": error, "permanent": True})

    @classmethod
    def snooze(cls, seconds: float) -> JobFailure:
        """The job waits this long, and is charged no attempt."""
        return cls({"action": "release", "retry_in_ms": _wait_ms(seconds)})


def _wait_ms(seconds: float) -> int | None:
    if math.isnan(seconds):
        raise NotDone("invalid", "the wait must be a number, got nan")
    return millis(min(max(0, seconds), WAIT_S_MAX))


def millis(seconds: float | None) -> int | None:
    return None if seconds is None else math.ceil(seconds * 1000)

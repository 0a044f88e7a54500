"""Enqueue and run Tidewater jobs over HTTP."""

from ._client import Receipt, Tidewater
from ._errors import JobFailure, NotDone, TidewaterError, Unknown
from ._run import Handler, Job, Priority
from ._worker import Worker

__all__ = [
    "Handler",
    "Job",
    "JobFailure",
    "NotDone",
    "Priority",
    "Receipt",
    "Tidewater",
    "TidewaterError",
    "Unknown",
    "Worker",
]

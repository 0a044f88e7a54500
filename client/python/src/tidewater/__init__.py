"""Enqueue and run Tidewater jobs over HTTP."""

from ._batch_writer import BatchWriter
from ._bulk import Bulk
from ._client import Tidewater
from ._errors import JobFailure, NotDone, TidewaterError, Unknown
from ._new_job import JobOptions, Priority, Receipt
from ._run import Handler, Job, Progress
from ._worker import Worker

__all__ = [
    "BatchWriter",
    "Bulk",
    "Handler",
    "Job",
    "JobFailure",
    "JobOptions",
    "NotDone",
    "Priority",
    "Progress",
    "Receipt",
    "Tidewater",
    "TidewaterError",
    "Unknown",
    "Worker",
]

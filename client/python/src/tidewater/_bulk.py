from __future__ import annotations

import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, wait
from dataclasses import dataclass

from ._errors import NotDone
from ._freshness import FRESH_S
from ._run import Job, Run, failure_of

# How long a call waits for the other checks once one has its answer. A stopped shard must not hold it up.
STRAGGLER_S = 0.5


@dataclass(frozen=True)
class Bulk:
    """Runs up to `max` jobs of one type in one call, which begins once it is full or a job has waited `wait` seconds.

    Each job keeps its own lease, slot and outcome. The call's end counts for each job that has no `set_failure`.
    """

    handler: Callable[[list[Job]], object]
    max: int
    wait: float

    def __post_init__(self) -> None:
        if not (self.max >= 1 and self.wait >= 0):
            raise NotDone("invalid", f"max must be at least 1 and wait at least 0, got {self.max} and {self.wait}")


class Call:
    """One call of a bulk handler. Its jobs have not started while it fills, so they can be cancelled or expire."""

    def __init__(self, bulk: Bulk, first: Run) -> None:
        self.runs = [first]
        self._bulk = bulk
        self._closed = threading.Event()
        self._lock = threading.Lock()
        if bulk.max == 1:
            self.close()

    def add(self, run: Run) -> bool:
        """False if the call takes no more jobs."""
        with self._lock:
            if self._closed.is_set():
                return False
            self.runs.append(run)
            if len(self.runs) >= self._bulk.max:
                self.close()
            return True

    def close(self) -> None:
        self._closed.set()

    def perform(self, stopping: threading.Event, watch: Callable[[Run], None]) -> None:
        self._closed.wait(min(self._bulk.wait, threading.TIMEOUT_MAX))
        with self._lock:
            self.close()
        ready = set(_confirm(self.runs, stopping))
        started = [run for run in self.runs if run.begin(run in ready, watch)]
        if started:
            failure = failure_of(lambda: self._bulk.handler([run.job for run in started]))
            for run in started:
                run.conclude(failure)


def _confirm(runs: list[Run], stopping: threading.Event) -> list[Run]:
    """Takes the steps of "Before you start a job" in docs/reference/http.md for all at once. Gives those that pass."""
    while not stopping.is_set():
        runs = [run for run in runs if not run.has_ended]
        if not all(run.is_fresh() for run in runs):
            checks = [run.check() for run in runs]
            wait(checks, return_when=FIRST_COMPLETED)
            wait(checks, STRAGGLER_S)
            runs = [run for run, check in zip(runs, checks) if check.done() and check.result()]
        elif any(run.owes_start for run in runs):
            deadline = time.monotonic() + FRESH_S
            for written in [run.tell_of_start() for run in runs if run.owes_start]:
                written.wait(deadline - time.monotonic())
        else:
            return runs
    return []

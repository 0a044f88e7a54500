from __future__ import annotations

import json
import math
import threading
import time
from collections.abc import Callable, Mapping
from email.message import Message
from functools import partial
from queue import SimpleQueue

from ._bulk import Bulk, Call
from ._errors import Json, NotDone, TidewaterError
from ._nodes import Nodes, pause_s
from ._outcomes import Outcomes
from ._run import LOG, Handler, Run
from ._signals import on_stop_signals
from ._standby import Standby
from ._suspects import admit

WAIT_MS = 15_000
ROOM_CHECK_S = 0.01

# A job of any of these may crash the process, so the cluster must not blame one queue's alone.
_queues: set[str] = set()

Handlers = Handler | Mapping[str, Handler | Bulk]


class Worker:
    """Takes jobs while it has free slots, and runs each handler on a thread."""

    def __init__(
        self,
        nodes: Nodes,
        outcomes: Outcomes,
        standby: Standby,
        handlers: Handlers,
        demand: Json,
        slots: int | None,
        grace: float,
    ) -> None:
        by_type = dict(handlers) if isinstance(handlers, Mapping) else {}
        self._bulks = {name: each for name, each in by_type.items() if isinstance(each, Bulk)}
        self._handlers = {name: each for name, each in by_type.items() if not isinstance(each, Bulk)}
        self._fallback = None if isinstance(handlers, Mapping) else handlers
        sizes = [bulk.max for bulk in self._bulks.values()]
        # One call fills while another runs.
        slots = 16 + 2 * sum(sizes) if slots is None else slots
        if slots < max(sizes, default=1):
            raise NotDone("invalid", f"slots must be at least {max(sizes, default=1)}, got {slots}")
        _queues.add(demand["queue"])
        self._nodes = nodes
        self._outcomes = outcomes
        self._standby = standby
        self._filling: dict[str, Call] = {}
        self._demand = {
            **demand,
            "types": list(handlers) if isinstance(handlers, Mapping) else None,
            "wait_ms": WAIT_MS,
        }
        self._slots = slots
        self._grace = min(grace, threading.TIMEOUT_MAX)
        self._free_slots = slots
        self._runs: set[Run] = set()
        self._ready: SimpleQueue[Run | None] = SimpleQueue()
        lock = threading.RLock()
        self._freed = threading.Condition(lock)
        self._sooner = threading.Condition(lock)
        self._tick_at = math.inf
        self._stopping = threading.Event()
        self._polls_ended = threading.Event()
        self._closed = threading.Event()
        self._failure: BaseException | None = None
        # A bulk call has a thread of its own.
        threads = slots if self._handlers or self._fallback else 0
        try:
            # Jobs are taken last, once all that they need is running.
            for task in [*[self._handle] * threads, self._renew, self._live, self._take]:
                self._spawn(task)
        except RuntimeError:  # No thread can be had.
            self._stopping.set()
            self._polls_ended.set()
            self._end_threads()
            raise

    def stop(self) -> None:
        """Takes no more jobs, and returns at once."""
        self._stopping.set()
        self._nodes.end_waits()
        with self._freed:
            for call in self._filling.values():
                call.close()
            self._freed.notify()

    def close(self) -> None:
        """Stops, and waits for the running jobs and their outcomes."""
        self.stop()
        self._await_closed()

    def join(self) -> None:
        """Waits until the worker has closed, and raises if the cluster turned it away, or it broke down."""
        self._await_closed()
        if self._failure:
            raise self._failure

    def run_until_signalled(self) -> None:
        """For the main thread: joins, and lets SIGTERM and SIGINT stop the worker."""
        on_stop_signals(lambda: threading.Thread(target=self.stop).start())
        self.join()

    def _await_closed(self) -> None:
        """A signal that another thread takes is handled only once the main thread wakes."""
        while not self._closed.wait(0.1):
            pass

    def _spawn(self, task: Callable[[], None]) -> None:
        # A daemon, so that a handler that never returns cannot keep the process alive.
        threading.Thread(target=self._or_fail, args=[task], name="tidewater-worker", daemon=True).start()

    def _or_fail(self, task: Callable[[], None]) -> None:
        """A worker that has lost a thread cannot keep its leases, so it gives its jobs back and stops."""
        try:
            task()
        except BaseException as failure:
            self._failure = self._failure or failure
            self.stop()
            self._release_all()
            LOG.exception("a worker has broken down")

    def _live(self) -> None:
        try:
            self._stopping.wait()
            self._finish_jobs()
        finally:
            self._end_threads()

    def _take(self) -> None:
        try:
            self._or_fail(self._take_jobs)
        finally:
            self._stopping.set()
            self._polls_ended.set()

    def _take_jobs(self) -> None:
        failures = 0
        while True:
            with self._freed:
                self._freed.wait_for(lambda: self._free_slots or self._stopping.is_set())
                request = json.dumps({**self._demand, "max": self._free_slots}).encode()
            if self._stopping.is_set():
                return
            if not self._outcomes.has_room():
                self._stopping.wait(ROOM_CHECK_S)
                continue
            try:
                self._poll(request)
                failures = 0
            except TidewaterError as error:
                if not error.may_pass():
                    LOG.error("a worker has stopped: %s", error)
                    self._failure = error
                    return
                failures += 1
                if failures % 8 == 0:
                    LOG.warning("no node gives jobs: %s", error)
                self._stopping.wait(pause_s(failures))

    def _poll(self, request: bytes) -> None:
        sent_at = time.monotonic()

        def heard(reply: Message) -> None:
            nonlocal sent_at
            waited = reply.get("Tidewater-Waited", "")
            sent_at = min(sent_at + (int(waited) / 1000 if waited.isdecimal() else 0), time.monotonic())

        headers = {"Tidewater-Queues": str(len(_queues))}
        for delivery in self._nodes.post("/v1/leases", request, self._stopping, headers=headers, heard=heard)["jobs"]:
            self._start(delivery, sent_at)

    def _start(self, delivery: Json, sent_at: float) -> None:
        run = Run(delivery, sent_at, self._outcomes, self._standby, self._forget)
        with self._freed:
            if self._stopping.is_set() or not admit(delivery):
                run.release()
                return
            self._free_slots -= 1
            self._runs.add(run)
            if run.job.type in self._bulks:
                self._gather(run)
                return
        self._ready.put(run)

    def _gather(self, run: Run) -> None:
        run.renews_before_start = True
        self._watch(run)
        call = self._filling.get(run.job.type)
        if call is None or not call.add(run):
            self._filling[run.job.type] = call = Call(self._bulks[run.job.type], run)
            self._spawn(partial(self._perform, call))

    def _perform(self, call: Call) -> None:
        call.perform(self._stopping, self._watch)
        self._free(len(call.runs))
        call.runs.clear()

    def _watch(self, run: Run) -> None:
        with self._sooner:
            if run.due_at() < self._tick_at:
                self._tick_at = run.due_at()
                self._sooner.notify()

    def _handle(self) -> None:
        while run := self._ready.get():
            run.handle(self._fallback or self._handlers[run.job.type], self._watch)
            self._free(1)

    def _free(self, slots: int) -> None:
        with self._freed:
            self._free_slots += slots
            self._freed.notify()

    def _forget(self, run: Run) -> None:
        with self._freed:
            self._runs.discard(run)
            self._freed.notify()

    def _renew(self) -> None:
        with self._sooner:
            while not self._closed.is_set():
                now = time.monotonic()
                for run in list(self._runs):
                    run.tick(now)
                self._tick_at = min((run.due_at() for run in self._runs), default=math.inf)
                self._sooner.wait(min(self._tick_at - now, threading.TIMEOUT_MAX))

    def _finish_jobs(self) -> None:
        with self._freed:
            self._freed.wait_for(lambda: not self._runs, self._grace)
            self._release_all()
            # A handler that ended just then may still be handing in its outcome.
            self._freed.wait_for(lambda: not self._runs)
        self._polls_ended.wait()
        self._outcomes.flush()

    def _release_all(self) -> None:
        with self._freed:
            for run in list(self._runs):
                run.release()

    def _end_threads(self) -> None:
        for _ in range(self._slots):
            self._ready.put(None)
        with self._sooner:
            self._closed.set()
            self._sooner.notify()

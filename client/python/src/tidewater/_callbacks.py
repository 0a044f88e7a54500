from __future__ import annotations

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")


class Callbacks:
    """Runs futures' callbacks in order on a thread that gives no results, so that they may wait for one."""

    def __init__(self) -> None:
        self._due: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._run, name="tidewater-callbacks", daemon=True)
        self._thread.start()

    def add(self, callback: Callable[[], object]) -> None:
        self._due.put(callback)

    def close(self) -> None:
        """Waits for those that are due, unless one of them is the caller."""
        self._due.put(None)
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def _run(self) -> None:
        while callback := self._due.get():
            try:
                callback()
            except BaseException:
                logging.getLogger("tidewater").exception("a future's callback failed")


class Pending(Future[T]):
    """A future that cannot be cancelled, and keeps its callbacks off the thread that completes it."""

    def __init__(self, callbacks: Callbacks) -> None:
        super().__init__()
        self._callbacks = callbacks
        self.set_running_or_notify_cancel()

    def add_done_callback(self, fn: Callable[[Future[T]], object]) -> None:
        if self.done():
            super().add_done_callback(fn)
        else:
            super().add_done_callback(lambda _: self._callbacks.add(lambda: fn(self)))

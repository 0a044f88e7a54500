from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import TYPE_CHECKING

from ._errors import Json, NotDone
from ._new_job import JobOptions, Receipt

if TYPE_CHECKING:
    from typing_extensions import Unpack

    from ._client import Tidewater

# So many parts may await their answers, after which `add` waits for the oldest.
UNANSWERED_MAX = 4096


class BatchWriter:
    """Adds a batch's parts, and numbers them. A `with` block finishes it, unless the block raises. For one thread.

    Code that runs again, and adds the same parts in the same order to a final job with the same ID, fills the same
    batch.
    """

    def __init__(self, client: Tidewater, final_job: Receipt, send: Callable[[Json], Future[Receipt]]) -> None:
        if final_job.batch is None:
            raise NotDone("invalid", "id is held by a job that has no parts", final_job.id)
        self.handle: str = final_job.batch
        self.final_job = final_job
        self._client = client
        self._send = send
        self._parts = 0
        self._unanswered: deque[Future[Receipt]] = deque()
        self._failure: BaseException | None = None

    def add(self, type: str, payload: str | bytes = "", **options: Unpack[JobOptions]) -> int:
        """Sends the next part, and gives its number. It raises if an earlier one was not saved."""
        with self._keeping_failure():
            self._await_all_but(UNANSWERED_MAX)
            options.update({"batch": self.handle, "part": self._parts})
            self._unanswered.append(self._client.submit(type, payload, **options))
            self._parts += 1
        return self._parts - 1

    def add_batch(self, type: str, payload: str | bytes = "", **options: Unpack[JobOptions]) -> BatchWriter:
        """Adds a part that is the final job of a batch of its own."""
        with self._keeping_failure():
            options.update({"batch": self.handle, "part": self._parts})
            inner = self._client.batch(type, payload, **options)
            self._parts += 1
        return inner

    def finish(self) -> None:
        """Waits until every part is saved, and gives the batch its count. Without this an open batch only times out."""
        with self._keeping_failure():
            self._await_all_but(0)
        self._send({"batch": self.handle, "parts": self._parts}).result()

    @contextmanager
    def _keeping_failure(self) -> Iterator[None]:
        """The first failure stays, so that no later call can pass over a part that may be missing."""
        if self._failure is not None:
            raise self._failure
        try:
            yield
        except BaseException as failure:
            self._failure = failure
            raise

    def _await_all_but(self, count: int) -> None:
        while len(self._unanswered) > count:
            self._unanswered.popleft().result()

    def __enter__(self) -> BatchWriter:
        return self

    def __exit__(self, raised: object, *_: object) -> None:
        if raised is None:
            self.finish()

from __future__ import annotations

import json
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from ._errors import Json, NotDone, TidewaterError, Unknown
from ._nodes import Nodes, pause_s

BATCH_ITEMS_MAX = 1000
BATCH_BYTES_MAX = 4 << 20
BUFFER_BYTES_MAX = 64 << 20
SENDERS = 2


@dataclass
class _Item:
    text: bytes
    deadline: float
    done: Callable[[Json | TidewaterError], None]
    may_be_done: bool = False


class Batcher:
    """Sends an item at once when idle and in batches when busy, and again until its result is known."""

    def __init__(self, nodes: Nodes, field: str, timeout: float) -> None:
        self._nodes = nodes
        self._field = field
        self._timeout = timeout
        lock = threading.Lock()
        self._added = threading.Condition(lock)
        self._settled = threading.Condition(lock)
        self._waiting: deque[_Item] = deque()
        self._open_bytes = 0
        self._closed = False
        self._senders = [
            threading.Thread(target=self._send, name=f"tidewater-{field}", daemon=True) for _ in range(SENDERS)
        ]
        for sender in self._senders:
            sender.start()

    def send(self, value: Json, done: Callable[[Json | TidewaterError], None]) -> None:
        """Blocks while the buffer is full. `done` runs on a sender's thread."""
        text = json.dumps(value).encode()
        with self._added:
            # A sender that waited for room would wait for itself.
            while self._open_bytes > BUFFER_BYTES_MAX and threading.current_thread() not in self._senders:
                self._settled.wait()
            if self._closed:
                raise NotDone("closed", "the client is closed")
            self._open_bytes += len(text)
            self._waiting.append(_Item(text, time.monotonic() + self._timeout, done))
            self._added.notify()

    def flush(self) -> None:
        with self._settled:
            self._settled.wait_for(lambda: self._open_bytes == 0)

    def close(self) -> None:
        with self._added:
            self._closed = True
            self._added.notify_all()
        self.flush()

    def _send(self) -> None:
        while batch := self._next_batch():
            self._settle(batch)
            with self._settled:
                self._open_bytes -= sum(len(item.text) for item in batch)
                self._settled.notify_all()

    def _next_batch(self) -> list[_Item]:
        batch: list[_Item] = []
        size = 0
        with self._added:
            self._added.wait_for(lambda: self._waiting or self._closed)
            while self._waiting and len(batch) < BATCH_ITEMS_MAX:
                size += len(self._waiting[0].text)
                if batch and size > BATCH_BYTES_MAX:
                    break
                batch.append(self._waiting.popleft())
        return batch

    def _settle(self, batch: list[_Item]) -> None:
        failures = 0
        while batch:
            body = b'{"%s":[%s]}' % (self._field.encode(), b",".join(item.text for item in batch))
            try:
                results = self._nodes.post(f"/v1/{self._field}", body)["results"]
                batch = [item for item, result in zip(batch, results) if not _answer(item, result)]
            except TidewaterError as error:
                if len(batch) > 1 and error.code == "invalid":
                    # A value of the wrong type refuses the whole request, which must not fail its neighbours.
                    half = len(batch) // 2
                    self._settle(batch[:half])
                    batch = batch[half:]
                    continue
                batch = [item for item in batch if not _fail(item, error)]
            if batch:
                failures += 1
                time.sleep(pause_s(failures))


def _answer(item: _Item, result: Json) -> bool:
    """Returns whether that is the item's last word."""
    status = result["status"]
    if status == "unknown":
        return _fail(item, Unknown("unavailable", result.get("message", status)))
    if status in ("invalid", "quota_exhausted"):
        return _fail(item, NotDone(status, result.get("message", status)))
    item.done(result)
    return True


def _fail(item: _Item, error: TidewaterError) -> bool:
    item.may_be_done |= isinstance(error, Unknown)
    if error.may_pass() and time.monotonic() < item.deadline:
        return False
    item.done((Unknown if item.may_be_done and error.code != "invalid" else NotDone)(error.code, error.message))
    return True

from __future__ import annotations

import json
import logging
import math
import re
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import accumulate, takewhile

from ._errors import Json, NotDone, TidewaterError, Unknown
from ._fence import RESEND_S_MAX, Fence
from ._nodes import Nodes, pause_s
from ._window import Window

BATCH_ITEMS_MAX = 1000

# Of the whole body. A link that can carry the largest job in time can then carry a batch, and nginx allows this much.
BATCH_BYTES_MAX = 1 << 20

BUFFER_BYTES_MAX = 64 << 20

# A node hangs up on a larger body, and http.client then reports a broken pipe in place of the refusal.
ITEM_BYTES_MAX = (16 << 20) - 100

# Jobs that have one of these values in common must keep their order.
TIES = ("id", "order_key", "batch", "after")

# A whole ID includes its job's order key, and starts with that key's length in bytes.
WHOLE_ID = re.compile(r"~([0-9a-f]{2})[0-9a-f]{6}~(.+)", re.DOTALL)

# Jobs go one batch at a time, which keeps them in order.
SENDERS = {"jobs": 1, "outcomes": 2}

# A batch of outcomes that takes longer no longer counts, so that it holds up no renewal.
STRAGGLER_S = 0.5

EXPIRY_GRID_S = 0.01

# A batch of jobs that has no answer after so long, and after the time that a thin link needs for it, is passed.
HUNG_S = 1.0
THIN_LINK_BYTES_PER_S = 64_000
PASS_GRID_S = 0.05

# More senders, for items that someone waits to see written. Each takes one of a node's connections.
HURRIED_SENDERS = 6

Verdict = Json | TidewaterError


@dataclass
class _Item:
    text: bytes
    serial: int
    deadline: float
    done: Callable[[Verdict], None]
    written: threading.Event | None
    patience: float
    # What it adds to the backlog.
    weight: int
    ties: frozenset[str]
    may_be_done: bool = False
    has_ended: bool = False
    # By the calendar, which also counts the time for which the machine was suspended.
    resend_until: float = math.inf


@dataclass
class _Try:
    batch: list[_Item]
    hangs_at: float


class _Sender(threading.Thread):
    """A thread that gives results, and so must never wait for one."""


class Batcher:
    """Sends an item at once when idle and in batches when busy, and again until its result is known."""

    def __init__(self, nodes: Nodes, field: str, timeout: float, window: Window | None = None) -> None:
        # The weight of the items that no node has answered for. One for a stopped shard soon counts no more.
        self.backlog = 0
        self._window = window
        self._nodes = nodes
        self._field = field
        self._timeout = timeout
        self._fence = Fence() if field == "jobs" else None
        lock = threading.Lock()
        self._added = threading.Condition(lock)
        self._settled = threading.Condition(lock)
        self._waiting: deque[_Item] = deque()
        # Jobs that wait out this try, so that those of a stopped shard leave room for the others.
        self._held: list[_Item] = []
        self._was_answered = False
        self._out: _Try | None = None
        self._is_trying = threading.Event()
        self._passing = threading.Lock()
        self._last_serial = 0
        self._open: dict[int, _Item] = {}
        # What became of the last try, if it failed.
        self._trouble = ""
        self._open_bytes = 0
        self._closed = False
        self._drained = threading.Event()
        self._hurried = threading.Semaphore(HURRIED_SENDERS)
        for _ in range(SENDERS[field]):
            self._start(self._send)
        if self._fence:
            self._start(self._expire)
            self._start(self._pass)

    def send(
        self,
        value: Json,
        done: Callable[[Verdict], None],
        written: threading.Event | None = None,
        patience: float = math.inf,
        weight: int = 0,
    ) -> None:
        """Blocks while the buffer is full. `done` runs on a sender's thread, and must not wait.

        With `written`, an outcome waits for no other batch, and that is set once a socket has it.
        After `patience` seconds with no result, a copy goes out beside it.
        """
        text = json.dumps(value).encode()
        if len(text) > ITEM_BYTES_MAX:
            done(NotDone("invalid", "it does not fit in a request of 16 MiB; a payload may have 1 MiB"))
            return
        ties = _ties_of(value) if self._fence else frozenset()
        with self._added:
            # A sender that waited for room would wait for itself.
            while self._open_bytes > BUFFER_BYTES_MAX and not isinstance(threading.current_thread(), _Sender):
                self._settled.wait()
            if self._closed:
                raise NotDone("closed", "the client is closed")
            self._open_bytes += len(text)
            self._last_serial += 1
            item = _Item(
                text, self._last_serial, time.monotonic() + self._timeout, done, written, patience, weight, ties
            )
            self.backlog += weight
            self._open[item.serial] = item
            self._waiting.append(item)
            self._added.notify()
        if written and self._hurried.acquire(blocking=False):
            try:
                self._start(self._hurry)
            except RuntimeError:  # No thread can be had.
                self._hurried.release()

    def flush(self) -> None:
        """Waits only for the items sent so far, since other workers may never stop sending."""
        with self._settled:
            for serial in list(self._open):
                while serial in self._open:
                    self._settled.wait()

    def close(self) -> None:
        with self._added:
            self._closed = True
            self._added.notify_all()
        self.flush()
        self._drained.set()
        self._is_trying.set()

    def _start(self, task: Callable[[], None]) -> _Sender:
        sender = _Sender(target=task, name=f"tidewater-{self._field}", daemon=True)
        sender.start()
        return sender

    def _send(self) -> None:
        while batch := self._fill([]):
            if self._fence:
                self._settle(batch)
                continue
            try:
                if self._window:
                    self._window.await_room()
                self._settle_or_leave(batch)
            except RuntimeError:  # No thread can be had, as when the interpreter is exiting.
                self._settle(batch)

    def _settle_or_leave(self, batch: list[_Item]) -> _Sender:
        patience = min(item.patience for item in batch)
        first = self._start(partial(self._settle, batch))
        first.join(STRAGGLER_S)
        if first.is_alive() and patience < math.inf:
            self._start(partial(self._copy, batch, first, patience - STRAGGLER_S))
        return first

    def _copy(self, batch: list[_Item], first: _Sender, wait: float) -> None:
        """A proxy may have given the batch to a hung node, and the probes to others. The first answer counts."""
        first.join(wait)
        self._settle(batch)

    def _expire(self) -> None:
        """Ends each job at its deadline, even amid a try. Nobody waits for an outcome, so those get a whole one."""
        wake_at = 0.0
        while not self._drained.wait(min(max(wake_at - time.monotonic(), EXPIRY_GRID_S), threading.TIMEOUT_MAX)):
            with self._added:
                now = time.monotonic()
                late = list(takewhile(lambda item: item.deadline <= now, self._open.values()))
                wake_at = next((i.deadline for i in self._open.values() if i.deadline > now), now + self._timeout)
                while self._waiting and self._waiting[0].deadline <= now:
                    self._waiting.popleft()
            self._give_up(late)

    def _give_up(self, items: list[_Item]) -> None:
        message = "no try had a definite answer in time" + (self._trouble and f": {self._trouble}")
        self._end([(item, Unknown("unavailable", message)) for item in items])

    def _hurry(self) -> None:
        batch = self._fill([], wait=False)
        try:
            if batch:
                self._settle_or_leave(batch).join()
        except RuntimeError:  # No thread can be had.
            self._settle(batch)
        finally:
            self._hurried.release()

    def _settle(self, batch: list[_Item]) -> None:
        failures = 0
        while (again := self._try_and_pass(batch)) or self._held:
            failures = 1 if len(again) < len(batch) else failures + 1
            time.sleep(pause_s(failures))
            batch = self._next_try(again) if self._fence else again

    def _try_and_pass(self, batch: list[_Item]) -> list[_Item]:
        if not self._fence or not batch:
            return self._try(batch)
        carry_s = sum(len(item.text) for item in batch) / THIN_LINK_BYTES_PER_S
        self._out = _Try(batch, time.monotonic() + HUNG_S + carry_s)
        self._is_trying.set()
        again = self._try(batch)
        self._out = None
        with self._passing:
            return again

    def _pass(self) -> None:
        """While a try of jobs hangs, those that need not follow it go beside it.

        They keep their places in line until they have results.
        """
        pause = PASS_GRID_S
        while self._is_trying.wait():
            self._is_trying.clear()
            while self._out and not self._drained.wait(pause):
                with self._passing:
                    out = self._out
                    # Once jobs are given up, only a floor above them keeps a late copy from undoing a later job.
                    if not out or time.monotonic() < out.hangs_at or out.batch[0].has_ended:
                        pause = PASS_GRID_S
                    elif others := self._free_of(out.batch):
                        floor = min(item.serial for item in out.batch[:1] + self._held[:1])
                        pause = HUNG_S if len(self._try(others, floor)) == len(others) else 0
                    else:
                        pause = PASS_GRID_S
            if self._drained.is_set():
                return

    def _free_of(self, hung: list[_Item]) -> list[_Item]:
        """A batch of waiting jobs that have no tie to this batch, or to any job that stays behind."""
        ties = {tie for item in hung + self._held for tie in item.ties}
        free: list[_Item] = []
        size = len(self._body_of([]))
        with self._added:
            for item in self._waiting:
                if item.may_be_done or not ties.isdisjoint(item.ties):
                    ties |= item.ties
                elif not item.has_ended:
                    size += len(item.text) + 1
                    if len(free) == BATCH_ITEMS_MAX or (free and size > BATCH_BYTES_MAX):
                        break
                    free.append(item)
        return free

    def _next_try(self, again: list[_Item]) -> list[_Item]:
        """The oldest jobs go first, as shards forget what is below a batch.

        If a node has answered, they leave half to new ones.
        """
        jobs = sorted((item for item in again + self._held if not item.has_ended), key=lambda item: item.serial)
        share = 2 if self._was_answered else 1
        sizes = accumulate(len(item.text) + 1 for item in jobs[: BATCH_ITEMS_MAX // share])
        size_max = BATCH_BYTES_MAX // share - len(self._body_of([]))
        count = max(1, sum(size <= size_max for size in sizes))
        self._held = jobs[count:]
        return self._fill(jobs[:count], wait=False)

    def _without_late(self, batch: list[_Item]) -> list[_Item]:
        """The process may have stood still for so long that the shards have forgotten the earlier try."""
        now, today = time.monotonic(), time.time()
        self._give_up([item for item in batch if now >= item.deadline or today >= item.resend_until])
        return [item for item in batch if not item.has_ended]

    def _fill(self, batch: list[_Item], wait: bool = True) -> list[_Item]:
        """Adds waiting items as far as they fit. With `wait`, it stays empty only once the client is closed."""
        size = len(self._body_of(batch))
        held_ties = {tie for item in self._held for tie in item.ties}
        with self._added:
            self._added.wait_for(lambda: not wait or batch or self._waiting or self._closed)
            size_max = min(BATCH_BYTES_MAX, self._window.size // 2) if self._window else BATCH_BYTES_MAX
            while self._waiting and len(batch) < BATCH_ITEMS_MAX:
                if not held_ties.isdisjoint(self._waiting[0].ties):
                    self._held.append(self._waiting.popleft())
                    held_ties |= self._held[-1].ties
                    continue
                size += len(self._waiting[0].text) + 1
                if batch and size > size_max:
                    break
                batch.append(self._waiting.popleft())
        return batch

    def _try(self, batch: list[_Item], floor: int = 0) -> list[_Item]:
        """Returns the items that are to be sent again. A batch that passes a hung one has that one's `floor`."""
        batch = self._without_late(batch) if self._fence else [item for item in batch if not item.has_ended]
        # No batch may start above a job that is held.
        if not batch or (self._held and (floor or batch[0].serial) > self._held[0].serial):
            return batch
        self._was_answered = False
        sent_at = time.time()
        try:
            post = partial(self._post, batch, floor)
            verdicts = self._window.carry(sum(len(item.text) for item in batch), post) if self._window else post()
            self._note_answered(batch, verdicts)
        except TidewaterError as error:
            if floor and isinstance(error, NotDone):  # Earlier nodes refuse a floor.
                return batch
            if len(batch) > 1 and isinstance(error, NotDone) and error.code in ("invalid", "too_large"):
                # A value of the wrong type, or a proxy's limit, refuses the whole request. Its parts may pass.
                half = len(batch) // 2
                again = self._try(batch[:half])
                return again + batch[half:] if again else self._try(batch[half:])
            verdicts = [error] * len(batch)
        except Exception as surprise:
            verdicts = [Unknown("unavailable", repr(surprise))] * len(batch)
        now = time.monotonic()
        words = [(item, self._last_word(item, verdict, sent_at, now)) for item, verdict in zip(batch, verdicts)]
        ended = [(item, word) for item, word in words if word is not None]
        trouble = next((v for v in verdicts if isinstance(v, TidewaterError) and v.may_pass()), None)
        self._trouble = trouble.message if trouble else ""
        if trouble:
            # Each would otherwise get a try of its own, long after its time.
            with self._added:
                while self._waiting and self._waiting[0].deadline <= now:
                    ended.append((self._waiting.popleft(), Unknown("unavailable", trouble.message)))
        self._end(ended)
        return [item for item, word in words if word is None]

    def _note_answered(self, batch: list[_Item], verdicts: list[Verdict]) -> None:
        self._was_answered = True
        with self._added:
            for item in batch:
                self._discount(item)
            if self._window and not all(isinstance(verdict, Unknown) for verdict in verdicts):
                # The line moves, so those that wait in it lose no time.
                deadline = time.monotonic() + self._timeout
                for item in self._open.values():
                    if not item.may_be_done:
                        item.deadline = deadline

    def _discount(self, item: _Item) -> None:
        self.backlog -= item.weight
        item.weight = 0

    def _end(self, ended: list[tuple[_Item, Verdict]]) -> None:
        with self._settled:
            ended = [(item, word) for item, word in ended if not item.has_ended]
            for item, _ in ended:
                item.has_ended = True
                self._discount(item)
        for item, word in ended:
            try:
                item.done(word)
            except Exception:
                logging.getLogger("tidewater").exception("a result could not be given")
        with self._settled:
            for item, _ in ended:
                self._open_bytes -= len(item.text)
                del self._open[item.serial]
            self._settled.notify_all()

    def _body_of(self, batch: list[_Item]) -> bytes:
        return b'{"%s":[%s]}' % (self._field.encode(), b",".join(item.text for item in batch))

    def _post(self, batch: list[_Item], floor: int) -> list[Verdict]:
        body = self._body_of(batch)
        resent = max((i + 1 for i, item in enumerate(batch) if item.may_be_done), default=0)
        serials = [item.serial for item in batch]
        trace = {"Tidewater-Trace": "per-job"}
        headers = self._fence.headers_for(serials, resent, floor) | trace if self._fence else None
        heard = self._fence.learn if self._fence else None
        written = partial(_note_written, batch)
        results = self._nodes.post(f"/v1/{self._field}", body, headers=headers, heard=heard, written=written)["results"]
        if len(results) != len(batch):
            raise Unknown("unavailable", "the reply lacks a result for each item")
        return [_verdict_of(result) for result in results]

    def _last_word(self, item: _Item, verdict: Verdict, sent_at: float, now: float) -> Verdict | None:
        """None if the item is to be sent again."""
        if not isinstance(verdict, TidewaterError):
            return verdict
        if isinstance(verdict, Unknown):
            item.may_be_done = True
            if self._fence:
                self._fence.in_doubt = True
            item.resend_until = min(item.resend_until, sent_at + RESEND_S_MAX)
        if not verdict.may_pass():
            kind = Unknown if item.may_be_done and verdict.code != "invalid" else NotDone
            return kind(verdict.code, verdict.message)
        return Unknown(verdict.code, verdict.message) if now >= item.deadline else None


def _ties_of(job: Json) -> frozenset[str]:
    ties = {str(job[field]) for field in TIES if job.get(field) is not None}
    if whole := WHOLE_ID.match(str(job.get("id"))):
        ties.add(whole[2].encode(errors="replace")[: int(whole[1], 16)].decode(errors="replace"))
    return frozenset(ties)


def _note_written(batch: list[_Item]) -> None:
    for item in batch:
        if item.written:
            item.written.set()


def _verdict_of(result: Json) -> Verdict:
    status = result["status"]
    if status in ("saved", "duplicate", "ok", "stale"):
        return result
    message = str(result.get("message", status))
    if status in ("invalid", "quota_exhausted"):
        return NotDone(result.get("code", status), message)
    return Unknown("unavailable", message)

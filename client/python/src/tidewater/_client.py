from __future__ import annotations

import os
import socket
import ssl
import threading
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from datetime import datetime
from typing import TYPE_CHECKING

from ._authority import AuthorityFile, Trust
from ._batch_writer import BatchWriter
from ._batcher import Batcher
from ._callbacks import Callbacks, Pending
from ._errors import Json, NotDone, TidewaterError, millis
from ._new_job import JobOptions, Receipt, form_of
from ._nodes import Nodes, url_of
from ._outcomes import Outcomes
from ._removals import Removals
from ._standby import Standby
from ._worker import Handlers, Worker

if TYPE_CHECKING:
    from typing_extensions import Unpack


def _scope(queue: str | None, order_key: str | None) -> dict[str, str]:
    """None is absent, as it is in an enqueue. A node would take an empty queue for every queue."""
    if queue == "":
        raise NotDone("invalid", "queue must not be empty")
    scope = {"queue": "default" if queue is None else queue}
    return scope if order_key is None else {**scope, "order_key": order_key}


class _Parts:
    """What a client has in one process. Its threads do not survive a fork, and its sockets must not be shared."""

    def __init__(self, servers: Sequence[str], token: str | None, tls: Trust, timeout: float) -> None:
        self.pid = os.getpid()
        urls = [url_of(server, secure=tls is not None) for server in servers]
        self.standby = Standby(urls, token)
        self.nodes = nodes = Nodes(urls, token, tls, self.standby.trust)
        self.jobs = Batcher(nodes, "jobs", timeout)
        self.outcomes = Outcomes(nodes, timeout)
        self.removals = Removals(nodes, timeout)
        self.callbacks = Callbacks()
        self.workers: list[Worker] = []
        # Reentrant, as a signal's handler may close the client.
        self.lock = threading.RLock()
        self.closing = False
        self.closed = False


class Tidewater:
    """A client of one cluster. One is enough for a process, is thread-safe, and may be used after a fork."""

    def __init__(
        self,
        servers: str | Sequence[str],
        *,
        token: str | None = None,
        tls: ssl.SSLContext | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 60,
    ) -> None:
        """`servers` are the HTTP addresses of several nodes. `timeout` is how many seconds a call is tried.

        `ca_file` has the authority that signed their certificates, and each new connection reads it again.
        """
        if tls is not None and ca_file is not None:
            raise NotDone("invalid", "give tls or ca_file, not both")
        trust = tls if ca_file is None else AuthorityFile(ca_file)
        if not timeout > 0:
            raise NotDone("invalid", f"timeout must be above 0, got {timeout}")
        addresses = servers.replace(",", " ").split() if isinstance(servers, str) else list(servers)
        self._new_parts: Callable[[], _Parts] = lambda: _Parts(addresses, token, trust, timeout)
        self._parts = self._new_parts()
        self._locks_by_pid: dict[int, threading.Lock] = {}

    def enqueue(self, type: str, payload: str | bytes = "", **options: Unpack[JobOptions]) -> Receipt:
        """Returns once the job is saved, or raises `NotDone` or `Unknown`. Times are in seconds."""
        return self.submit(type, payload, **options).result()

    def submit(self, type: str, payload: str | bytes = "", **options: Unpack[JobOptions]) -> Future[Receipt]:
        """The same without waiting, except while 64 MiB of jobs await their results."""
        # The ID is chosen here so that every resend has the same one. A part's is made from its number.
        if options.get("id") is None and options.get("batch") is None:
            options["id"] = str(uuid.uuid4())
        return self._send(form_of(type, payload, options))

    def batch(self, type: str, payload: str | bytes = "", **options: Unpack[JobOptions]) -> BatchWriter:
        """Saves a batch's final job, and gives the writer of its parts. Without `parts`, the writer counts them."""
        if options.get("parts") is None:
            options["parts"] = "open"
        return BatchWriter(self, self.enqueue(type, payload, **options), self._send)

    def _send(self, form: Json) -> Future[Receipt]:
        job_id = form.get("id")
        parts = self._own_parts()
        receipt: Future[Receipt] = Pending(parts.callbacks)

        def done(result: Json | TidewaterError) -> None:
            if isinstance(result, TidewaterError):
                result.job_id = job_id
                receipt.set_exception(result)
            else:
                receipt.set_result(Receipt(result.get("id", job_id), result["status"], result.get("batch")))

        parts.jobs.send(form, done)
        return receipt

    def work(
        self,
        handlers: Handlers,
        *,
        queue: str = "default",
        name: str | None = None,
        slots: int | None = None,
        lease: float | None = None,
        grace: float = 30,
    ) -> Worker:
        """Starts a worker, with a handler for each of its types or one for every type.

        `name` is for the list of workers, and by default the process's ID and its host.
        `slots` is how many jobs it holds at once, by default 16 and twice the `max` of each `Bulk`.
        `lease` is how long a job stays with this worker if it goes silent, by default the policy's.
        `grace` is how long closing lets running jobs go on before it gives them back.
        """
        own_name = f"{os.getpid()}@{socket.gethostname()}"[:64]
        demand = {"queue": queue, "worker": name or own_name, "lease_ms": millis(lease)}
        parts = self._own_parts()
        with parts.lock:
            if parts.closing:
                raise NotDone("closed", "the client is closed")
            parts.standby.start(parts.nodes.probe_all)
            worker = Worker(parts.nodes, parts.outcomes, parts.standby, handlers, demand, slots, grace)
            parts.workers.append(worker)
        return worker

    def look_up(self, id: str, *, queue: str = "default", order_key: str | None = None, wait: float = 0) -> Json | None:
        """The queue's unfinished job with this ID, or else its latest dead or finished one, as the HTTP API gives it.

        It waits up to `wait` seconds for the job to finish or die. A finished one needs `keep_finished_ms`.
        """
        return self._removals().await_end(id, _scope(queue, order_key), wait)

    def cancel(self, id: str, *, queue: str = "default", order_key: str | None = None, key: str | None = None) -> bool:
        """Removes the unfinished job with this ID, if it has the `key` or none is given. False if there is none."""
        return self._removals().cancel(id, _scope(queue, order_key), key)

    def purge(
        self,
        queue: str,
        *,
        type: str | None = None,
        tenant: str | None = None,
        since: datetime | None = None,
        before: datetime | None = None,
    ) -> int:
        """Removes the unfinished jobs that are there now, and gives their number. The times are those of enqueue."""
        names = {"queue": queue, "type": type, "tenant": tenant}
        return self._removals().remove_all("/v1/purge", "purged", names, since, before)

    def delete_dead(
        self,
        queue: str,
        *,
        type: str | None = None,
        tenant: str | None = None,
        since: datetime | None = None,
        before: datetime | None = None,
    ) -> int:
        """Likewise, for dead letters, by their times of death."""
        names = {"queue": queue, "type": type, "tenant": tenant}
        return self._removals().remove_all("/v1/dead/delete", "deleted", names, since, before)

    def close(self) -> None:
        """Closes the workers, and waits for the results of all enqueues."""
        parts = self._own_parts()
        with parts.lock:
            parts.closing = True
        for worker in parts.workers:
            worker.stop()
        for worker in parts.workers:
            worker.close()
        parts.jobs.close()
        parts.outcomes.close()
        parts.standby.close()
        parts.callbacks.close()
        parts.closed = True
        parts.nodes.close()

    def _removals(self) -> Removals:
        parts = self._own_parts()
        if parts.closed:
            raise NotDone("closed", "the client is closed")
        return parts.removals

    def _own_parts(self) -> _Parts:
        pid = os.getpid()
        if self._parts.pid != pid:
            # An inherited lock could be held by a thread that is gone.
            with self._locks_by_pid.setdefault(pid, threading.Lock()):
                if self._parts.pid != pid:
                    self._parts = self._new_parts()
        return self._parts

    def __enter__(self) -> Tidewater:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

from __future__ import annotations

import contextlib
import hashlib
import json
import math
import random
import secrets
import socket
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from email.message import Message
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import cast
from urllib.parse import SplitResult, urlsplit

from ._authority import AuthorityFile, Trust
from ._errors import BoundRequired, Json, NotDone, Unknown

PROBE_S = 1.0
POLL_PROBE_S = 5.0
CONNECT_S = 2.0
END_PAUSE_S_MAX = 0.25

# How long the search for another node may hold up the next poll.
MOVE_S_MAX = 0.25

# A node answers everything but a poll within 15 s, and a poll's wait is as long.
REPLY_S_MAX = 30.0

# Well within the time for which a node keeps an idle connection.
IDLE_S_MAX = 60.0

# A burst must not leave a client with many of a node's connections.
IDLE_CONNECTIONS_MAX = 16


@dataclass(eq=False)
class _Exchange:
    node: SplitResult
    sock: socket.socket
    end_wait: threading.Event | None
    heard_at: float
    deadline: float
    poll_name: str
    is_ending: bool = False

    def shut(self, how: int) -> None:
        # The TLS socket's own method would drop its session, and the reply with it.
        with contextlib.suppress(OSError):
            socket.socket.shutdown(self.sock, how)


class Nodes:
    """Sends each request to one node, and turns to the next node when that one fails."""

    def __init__(
        self, nodes: Sequence[SplitResult], token: str | None, tls: Trust, shown: Callable[[str], None]
    ) -> None:
        """`shown` gets the node's name and certificate after each TLS handshake, and may refuse with an `OSError`."""
        self._nodes = nodes
        self._shown = shown
        if not self._nodes:
            raise NotDone("invalid", "servers must name a node")
        if token and not (token.isascii() and token.isprintable()):
            raise NotDone("invalid", "token must be printable ASCII")
        self._tls = tls
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._turn = random.randrange(len(self._nodes))
        self._lock = threading.Lock()
        self._idle: dict[SplitResult, list[tuple[HTTPConnection, float]]] = {node: [] for node in self._nodes}
        self._open: set[_Exchange] = set()
        self._closed = threading.Event()
        threading.Thread(target=self._watch, name="tidewater-probes", daemon=True).start()

    def post(
        self,
        path: str,
        body: bytes,
        end_wait: threading.Event | None = None,
        *,
        method: str = "POST",
        answer_has: str | None = None,
        headers: Mapping[str, str] | None = None,
        heard: Callable[[Message], None] | None = None,
        written: Callable[[], None] | None = None,
        deadline: float = math.inf,
    ) -> Json:
        """Makes one try, until the deadline. Raises `NotDone` with the code `unreachable` if nothing was sent."""
        turn = self._turn
        node = self._nodes[turn % len(self._nodes)]
        try:
            connection = self._take_idle(node) or self._connect(node, _within(deadline, CONNECT_S))
        except (OSError, HTTPException, ValueError) as cause:
            self._turn = turn + 1
            raise NotDone("unreachable", f"{node.netloc}: {cause}") from cause
        poll_name = secrets.token_hex(8) if end_wait else ""
        if poll_name:
            headers = {**(headers or {}), "Tidewater-Poll": poll_name}
        exchange = _Exchange(node, connection.sock, end_wait, time.monotonic(), deadline, poll_name)
        target = method, node.path + path
        try:
            response, reply = self._exchange(exchange, connection, target, body, headers or {}, written)
        except (OSError, HTTPException, ValueError) as cause:
            connection.close()
            # What broke this one may have broken the others unseen, and each would cost a try.
            self._close_idle(node)
            self._turn = turn + 1
            raise Unknown("unavailable", f"{node.netloc}: {cause!r}") from cause
        if heard:
            heard(response.headers)
        undecided = response.status == 408 or (response.status >= 500 and response.status != 507)
        if undecided:
            self._turn = turn + 1
        elif "Tidewater-Partial" in response.headers:
            search = threading.Thread(target=self._move_on, args=[turn], name="tidewater-search", daemon=True)
            with contextlib.suppress(RuntimeError):  # No thread can be had.
                search.start()
                search.join(MOVE_S_MAX)
        if isinstance(reply, dict) and isinstance(reply.get("jobs" if path == "/v1/leases" else "results"), list):
            return reply
        match reply:
            case dict() if response.status == 200 and answer_has in reply:
                return reply
            case {"error": {"code": "bound_required", "message": str(message), "to_ms": int(to_ms)}}:
                raise BoundRequired(message, to_ms)
            case {
                "error": {"code": "bound_partial", "message": str(message), "to_ms": int(to_ms), "cursor": str(cursor)}
            }:
                raise BoundRequired(message, to_ms, cursor)
            case {"error": {"code": str(code), "message": str(message)}}:
                raise (Unknown if undecided else NotDone)(code, message)
        if response.status == 413:
            raise NotDone("too_large", f"{node.netloc}: a proxy refused {len(body)} bytes with status 413")
        self._turn = turn + 1
        raise Unknown("unavailable", f"{node.netloc}: a reply with status {response.status} is not a node's")

    def end_waits(self) -> None:
        """Asks polls whose `end_wait` is set to reply now. Hanging up could lose jobs on their way."""
        with self._lock:
            polls = [e for e in self._open if e.end_wait and e.end_wait.is_set() and not e.is_ending]
            for poll in polls:
                poll.is_ending = True
        for poll in polls:
            try:
                threading.Thread(target=self._end_wait, args=[poll], name="tidewater-stop", daemon=True).start()
            except RuntimeError:  # No thread can be had, as when the interpreter is exiting.
                self._ask_to_end(poll)

    def probe_all(self) -> None:
        for node in self._nodes:
            self._probe(node)

    def close(self) -> None:
        self._closed.set()
        for node in self._nodes:
            self._close_idle(node)

    def _move_on(self, turn: int) -> None:
        """Leaves a node that works only for one that answers."""
        for later in range(turn + 1, turn + len(self._nodes)):
            if self._turn != turn or self._closed.is_set():
                return
            if self._probe(self._nodes[later % len(self._nodes)]) and self._turn == turn:
                self._turn = later

    def _end_wait(self, poll: _Exchange) -> None:
        """Asks again and again, as the request may overtake the poll, or be given to another node."""
        tries = 0
        while poll in self._open and self._ask_to_end(poll):
            tries += 1
            time.sleep(min(pause_s(tries), END_PAUSE_S_MAX))
        # A node of 0.3.0 knows only a half-close, at which a proxy may drop a reply. So one gets time to arrive.
        time.sleep(PROBE_S)
        with self._lock:
            if poll in self._open:
                poll.shut(socket.SHUT_WR)

    def _ask_to_end(self, poll: _Exchange) -> bool:
        """False if that is refused."""
        headers = {**self._headers, "Tidewater-Poll": poll.poll_name}
        try:
            with contextlib.closing(self._connect(poll.node, CONNECT_S)) as connection:
                connection.request("POST", f"{poll.node.path}/v1/leases/end", b"", headers)
                return connection.getresponse().status // 100 != 4
        except (OSError, HTTPException, ValueError):
            return True

    def _close_idle(self, node: SplitResult) -> None:
        while connection := self._take_idle(node):
            connection.close()

    def _exchange(
        self,
        exchange: _Exchange,
        connection: HTTPConnection,
        target: tuple[str, str],
        body: bytes,
        headers: Mapping[str, str],
        written: Callable[[], None] | None,
    ) -> tuple[HTTPResponse, object]:
        end_wait = exchange.end_wait
        exchange.sock.settimeout(_within(exchange.deadline, REPLY_S_MAX))
        with self._lock:
            self._open.add(exchange)
        try:
            connection.request(*target, body, {**self._headers, **headers})
            if written:
                written()
            if end_wait and end_wait.is_set():
                self.end_waits()
            response = connection.getresponse()
            reply = _reply_in(response.read())
        finally:
            with self._lock:
                self._open.remove(exchange)
        if response.will_close or (end_wait and end_wait.is_set()):
            connection.close()
        else:
            with self._lock:
                idle = self._idle[exchange.node]
                idle.append((connection, time.monotonic()))
                if len(idle) > IDLE_CONNECTIONS_MAX:
                    idle.pop(0)[0].close()
        return response, reply

    def _take_idle(self, node: SplitResult) -> HTTPConnection | None:
        with self._lock:
            while self._idle[node]:
                connection, since = self._idle[node].pop()
                if time.monotonic() - since < IDLE_S_MAX and _is_quiet(connection.sock):
                    return connection
                connection.close()
        return None

    def _connect(self, node: SplitResult, timeout: float) -> HTTPConnection:
        tls = self._tls.context() if isinstance(self._tls, AuthorityFile) else self._tls
        connection = (
            HTTPSConnection(node.netloc, timeout=timeout, context=tls)
            if node.scheme == "https"
            else HTTPConnection(node.netloc, timeout=timeout)
        )
        connection.connect()
        if isinstance(connection, HTTPSConnection):
            try:
                certificate = cast(ssl.SSLSocket, connection.sock).getpeercert(binary_form=True) or b""
                self._shown(f"{node.netloc} {hashlib.sha256(certificate).hexdigest()}")
            except OSError:
                connection.close()
                raise
        return connection

    def _watch(self) -> None:
        """A busy node still answers a probe, and a resend would only add to its load."""
        while not self._closed.wait(PROBE_S / 2):
            now = time.monotonic()
            with self._lock:
                quiet = {e.node for e in self._open if now - e.heard_at > (POLL_PROBE_S if e.end_wait else PROBE_S)}
                # A socket's timeout does not end a reply that trickles.
                for exchange in (e for e in self._open if now >= e.deadline):
                    exchange.shut(socket.SHUT_RDWR)
            for node in quiet:
                alive = self._probe(node)
                with self._lock:
                    for exchange in (e for e in self._open if e.node == node):
                        exchange.heard_at = time.monotonic()
                        if not alive:
                            exchange.shut(socket.SHUT_RDWR)

    def _probe(self, node: SplitResult) -> bool:
        try:
            with contextlib.closing(self._connect(node, PROBE_S)) as connection:
                connection.request("GET", f"{node.path}/healthz")
                connection.getresponse().read()
            return True
        except Exception:
            return False


def _within(deadline: float, seconds: float) -> float:
    return max(0.001, min(seconds, deadline - time.monotonic()))


def _is_quiet(sock: socket.socket) -> bool:
    """An idle connection has something to read only once the node has closed it."""
    try:
        sock.settimeout(0)
        # The TLS socket's own method cannot peek.
        socket.socket.recv(sock, 1, socket.MSG_PEEK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def url_of(server: str, secure: bool) -> SplitResult:
    url = urlsplit(server if "://" in server else f"{'https' if secure else 'http'}://{server}")
    if secure and url.scheme != "https":
        raise NotDone("invalid", f"tls is given, so {url.netloc} must be reached by https")
    # A proxy may serve the cluster under a path.
    return url._replace(path=url.path.rstrip("/"))


def _reply_in(body: bytes) -> object:
    try:
        return json.loads(body)
    except ValueError:
        return None


def pause_s(failures: int) -> float:
    """The first few tries find a live node quickly, and later ones spare a cluster that is down."""
    return min(2.0, 0.01 * (1 << min(failures, 10))) * random.uniform(0.5, 1)

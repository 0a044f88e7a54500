from __future__ import annotations

import os
import signal
import threading
from collections.abc import Callable
from types import FrameType

STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}

_replaced: dict[signal.Signals, Callable[[int, FrameType | None], object] | int | None] = {}
_forking = threading.local()


def on_stop_signals(action: Callable[[], None]) -> None:
    """Catches SIGTERM and SIGINT in this process alone, so that a handler can still end the children that it forks."""
    for number in STOP_SIGNALS:
        _replaced.setdefault(number, signal.signal(number, lambda *_: action()))


def _hold() -> None:
    """Python would drop a signal that reached a child before its handlers were put back."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, _replaced)


def _resume() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _resume_in_child() -> None:
    while _replaced:
        number, handler = _replaced.popitem()
        signal.signal(number, handler or signal.SIG_DFL)
    _resume()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_hold, after_in_parent=_resume, after_in_child=_resume_in_child)

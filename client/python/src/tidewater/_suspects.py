"""The crash suspects that this process runs. Each dispatcher keeps its own apart, and only the process sees all."""

from __future__ import annotations

import os
import time

from ._errors import Json

# By lease: its dispatcher, and when its turn ends.
_turns: dict[str, tuple[int, float]] = {}

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_turns.clear)


def admit(delivery: Json) -> bool:
    """False for a suspect that must go back, as one from another dispatcher has its turn."""
    if "turn_ms" not in delivery:
        return True
    now = time.monotonic()
    # It looks after taking its turn, so two threads cannot both miss the other's.
    _turns[delivery["lease"]] = (delivery["dispatcher"], now + delivery["turn_ms"] / 1000)
    if any(other != delivery["dispatcher"] and ends_at > now for other, ends_at in _turns.copy().values()):
        end_turn(delivery["lease"])
        return False
    return True


def end_turn(lease: str) -> None:
    _turns.pop(lease, None)

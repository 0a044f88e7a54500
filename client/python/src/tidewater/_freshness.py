from __future__ import annotations

import time

# The rest of the second is for getting the handler going.
FRESH_S = 0.75

JITTER_S = 0.1


class Freshness:
    """How lately a leased job is known to have been unfinished.

    No job may start over a second after its completion or cancel was confirmed, so one that is not fresh is checked
    with the cluster first.
    """

    def __init__(self, sent_at: float, start_within_s: float) -> None:
        self._may_expire_at = sent_at + start_within_s
        self._expired_at = time.monotonic() + start_within_s
        self._until = sent_at + FRESH_S
        self._checks_s = [0.0, 0.0]

    def holds(self) -> bool:
        return time.monotonic() <= min(self._until, self._may_expire_at)

    def has_expired(self) -> bool:
        """Whether its time to start is surely over, however quick its delivery was."""
        return time.monotonic() > self._expired_at

    def checked(self, asked_at: float) -> None:
        """Three slow checks running show a way that allows no quicker, and jobs must still start."""
        self._checks_s = [time.monotonic() - asked_at, *self._checks_s[:2]]
        self._until = asked_at + max(FRESH_S, min(self._checks_s) + JITTER_S)
        # A check that passed after that time shows that the delivery was sent later than was feared.
        if asked_at >= self._may_expire_at:
            self._may_expire_at = self._expired_at

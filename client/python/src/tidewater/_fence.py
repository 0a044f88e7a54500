from __future__ import annotations

import secrets
import time
from collections.abc import Sequence
from email.message import Message

# Shards remember a job for five minutes, and a try may take some of that to reach them.
RESEND_S_MAX = 180.0


class Fence:
    """The headers by which shards know a job that they have seen before. See docs/reference/http.md."""

    def __init__(self) -> None:
        self._sender = secrets.token_hex(8)
        self._clock_offset = time.time() - time.monotonic()
        # Whether any try has had no definite answer.
        self.in_doubt = False

    def headers_for(self, serials: Sequence[int], resent: int, floor: int = 0) -> dict[str, str]:
        """The serials ascend. None below the first, or below `floor`, awaits its result.

        Any of the first `resent` may have been saved.
        """
        steps = [serial - before for serial, before in zip(serials, [0, *serials])]
        while len(steps) > 1 and steps[-1] == 1:
            steps.pop()
        return {
            "Tidewater-Sender": self._sender,
            "Tidewater-Serials": (f"{floor};" if floor else "") + ",".join(map(str, steps)),
            "Tidewater-Time": str(round((time.monotonic() + self._clock_offset) * 1000)),
            **({"Tidewater-Resent": str(resent)} if self.in_doubt else {}),
        }

    def learn(self, headers: Message) -> None:
        """Goes by the node's clock from now on."""
        millis = headers.get("Tidewater-Time", "")
        if millis.isdecimal():
            self._clock_offset = int(millis) / 1000 - time.monotonic()

from __future__ import annotations

import contextlib
import os
import ssl
from pathlib import Path

from ._errors import NotDone


class AuthorityFile:
    """The authorities that a client trusts, in a file that may change while it runs."""

    def __init__(self, file: str | os.PathLike[str]) -> None:
        self._file = Path(file).absolute()
        try:
            self._loaded = self._load(self._file.read_bytes())
        except OSError:
            raise NotDone("invalid", f"ca_file {file} cannot be read, or holds no certificate") from None

    def context(self) -> ssl.SSLContext:
        # It may be half written, so the last good one stands.
        with contextlib.suppress(OSError):
            pem = self._file.read_bytes()
            if pem != self._loaded[0]:
                self._loaded = self._load(pem)
        return self._loaded[1]

    def _load(self, pem: bytes) -> tuple[bytes, ssl.SSLContext]:
        return pem, ssl.create_default_context(cafile=self._file)


Trust = ssl.SSLContext | AuthorityFile | None

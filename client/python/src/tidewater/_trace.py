from __future__ import annotations

import sys
from collections.abc import Mapping
from importlib import import_module

HEADERS_MAX = 16
HEADER_BYTES_MAX = 8192
NAMES = ("traceparent", "tracestate")


def with_trace(headers: Mapping[str, str]) -> dict[str, str]:
    """Adds the caller's trace, if the headers name none and it fits."""
    own = dict(headers)
    # A process that traces has OpenTelemetry's API, so the client needs no copy of its own.
    if "opentelemetry.trace" not in sys.modules or any(name in own for name in NAMES):
        return own
    carrier: dict[str, str] = {}
    import_module("opentelemetry.propagate").inject(carrier)
    traced = own | {name: carrier[name] for name in NAMES if name in carrier}
    size = sum(len(f"{name}{value}".encode(errors="replace")) for name, value in traced.items())
    return traced if len(traced) <= HEADERS_MAX and size <= HEADER_BYTES_MAX else own

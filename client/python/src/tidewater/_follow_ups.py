from __future__ import annotations

from ._errors import Json

COUNT_MAX = 100
BYTES_MAX = 1 << 20

# Far more than a valid job's other fields take.
NAMES_BYTES_MAX = 64 << 10


def failure_of_oversized(follow_ups: list[Json]) -> Json | None:
    """The failure for follow-ups that no cluster takes. A refusal of their request's size would pass for a proxy's."""
    if len(follow_ups) > COUNT_MAX:
        return _failure(f"enqueue must have at most {COUNT_MAX} jobs, got {len(follow_ups)}")
    size = 0
    for follow_up in follow_ups:
        names = dict(follow_up)
        size += _bytes_of(names.pop("payload", "")) + _bytes_of(names.pop("headers", ""))
        size += len(names.pop("payload_base64", "").rstrip("=")) * 3 // 4
        if _bytes_of(names) > NAMES_BYTES_MAX:
            return _failure("enqueue has a job whose names are too long")
    if size > BYTES_MAX:
        return _failure(f"enqueue must have at most {BYTES_MAX} bytes of payloads and headers, got {size}")
    return None


def _failure(error: str) -> Json:
    return {"action": "fail", "error": error}


def _bytes_of(value: object) -> int:
    if isinstance(value, dict):
        return sum(_bytes_of(name) + _bytes_of(each) for name, each in value.items() if each is not None)
    return len(str(value).encode(errors="replace"))

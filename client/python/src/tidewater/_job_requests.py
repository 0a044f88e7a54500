"""Asks about one job, in a form that proxies leave alone, or else in the one that a node of 0.3.0 takes."""

from __future__ import annotations

import re
from collections.abc import Callable
from functools import partial
from urllib.parse import quote, urlencode

from ._errors import Json, NotDone
from ._nodes import Nodes

PLAIN_ID = re.compile(r"\w[\w.-]*", re.ASCII)


def try_job(nodes: Nodes, method: str, job_id: str, query: dict[str, str], deadline: float) -> Json:
    """A proxy may turn one ID in a path into another, so all but plain ones go in the query."""
    post = partial(nodes.post, body=b"", answer_has="key", deadline=deadline)
    if not PLAIN_ID.fullmatch(job_id):
        try:
            return _send(post, method, f"/v1/jobs/-?{urlencode({**query, 'id': job_id})}")
        except NotDone as error:
            if error.message != "unknown parameter id":
                raise
        if "/" in job_id or job_id in ("=.", "=.."):
            _require_intact_paths(post)
    segment = f"={job_id}" if job_id in (".", "..") else quote(job_id, safe="")
    return _send(post, method, f"/v1/jobs/{segment}?{urlencode(query)}")


def is_no_such_job(error: NotDone) -> bool:
    """An address with a wrong path gets the same code, and says nothing of the job."""
    return error.code == "not_found" and not error.message.startswith("no such path")


def _require_intact_paths(post: Callable[..., Json]) -> None:
    try:
        post("/v1/jobs/-%2F-", method="PUT")
    except NotDone as error:
        if error.code == "not_found":
            raise NotDone("unsupported", "behind a proxy that decodes paths, this ID needs a node of 0.4.0") from None
        if error.code != "method_not_allowed":
            raise


def _send(post: Callable[..., Json], method: str, path: str) -> Json:
    """A proxy repeats a DELETE unseen, and the copy finds nothing. So it goes as a POST."""
    if method == "DELETE":
        try:
            return post(path, headers={"Tidewater-Method": "DELETE"})
        except NotDone as error:
            if error.code != "method_not_allowed":
                raise
    return post(path, method=method)

"""Asks about one job, in a form that proxies leave alone."""

from __future__ import annotations

import re
from collections.abc import Callable
from functools import partial
from urllib.parse import urlencode

from ._errors import Json, NotDone
from ._nodes import Nodes

PLAIN_ID = re.compile(r"\w[\w.-]*", re.ASCII)


def try_job(nodes: Nodes, method: str, job_id: str, query: dict[str, str], deadline: float) -> Json:
    """A proxy may turn one ID in a path into another, so all but plain ones go in the query."""
    post = partial(nodes.post, body=b"", answer_has="key", deadline=deadline)
    if PLAIN_ID.fullmatch(job_id):
        return _send(post, method, f"/v1/jobs/{job_id}?{urlencode(query)}")
    return _send(post, method, f"/v1/jobs/-?{urlencode({**query, 'id': job_id})}")


def is_no_such_job(error: NotDone) -> bool:
    """An address with a wrong path gets the same code, and says nothing of the job."""
    return error.code == "not_found" and not error.message.startswith("no such path")


def _send(post: Callable[..., Json], method: str, path: str) -> Json:
    """A proxy repeats a DELETE unseen, and the copy finds nothing. So it goes as a POST, unless it drops the header."""
    if method == "DELETE":
        try:
            return post(path, headers={"Tidewater-Method": "DELETE"})
        except NotDone as error:
            if error.code != "method_not_allowed":
                raise
    return post(path, method=method)

"""The Python client's part in ScriptedInterfacesTest. DriverCalls describes the lines."""

import json
import sys
import threading
from concurrent.futures import Future, wait
from datetime import datetime, timedelta, timezone
from typing import Any

from tidewater import Job, JobFailure, NotDone, Tidewater, Unknown, Worker

client = Tidewater(sys.argv[1])
printing = threading.Lock()
running: dict[str, tuple[Worker, Future[dict[str, Any]]]] = {}


def time_of(millis: int) -> datetime:
    return datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=millis)


def work(form: dict[str, Any]) -> object:
    started: Future[Job | None] = Future()
    outcome: Future[dict[str, Any]] = Future()

    def handle(job: Job) -> None:
        started.set_result(job)
        act(job, outcome.result())

    def close() -> None:
        worker.close()
        if not started.done():
            started.set_result(None)

    worker = client.work(
        {form["types"][0]: handle} if "types" in form else handle,
        queue=form["queue"],
        name=form.get("worker"),
        slots=1,
        lease=form["lease_ms"] / 1000,
        grace=3600,
    )
    wait([started], form["wait_ms"] / 1000)
    worker.stop()
    threading.Thread(target=close).start()
    job = started.result()
    if job is None:
        return []
    lease = f"worker {id(outcome)}"
    running[lease] = worker, outcome
    names = "id", "queue", "type", "tenant", "priority", "headers", "attempt", "order_key", "sequence"
    shown = {name: getattr(job, name) for name in names if getattr(job, name) is not None}
    return [shown | {"payload": job.text, "lease": lease, "lease_ms": form["lease_ms"]}]


def act(job: Job, form: dict[str, Any]) -> None:
    match form:
        case {"action": "release"}:
            raise JobFailure.snooze(form.get("retry_in_ms", 0) / 1000)
        case {"permanent": True}:
            raise JobFailure.permanent(form["error"])
        case {"retry_in_ms": millis}:
            raise JobFailure.retry_in(millis / 1000, form["error"])
        case {"error": error}:
            raise RuntimeError(error)
        case {"result": result}:
            job.set_result(result)


def call(verb: str, form: dict[str, Any]) -> object:
    match verb:
        case "enqueue":
            times = {name: form.pop(f"{name}_ms") / 1000 for name in ("delay", "expires_in") if f"{name}_ms" in form}
            return client.enqueue(**form, **times).status
        case "look":
            return client.look_up(wait=form.pop("wait_ms") / 1000, **form)
        case "cancel":
            return int(client.cancel(**form))
        case "work":
            return work(form)
        case "end":
            worker, outcome = running[form["lease"]]
            outcome.set_result(form)
            worker.join()
            return None
        case _:
            remove = client.purge if verb == "purge" else client.delete_dead
            since, before = time_of(form.get("from_ms", 0)), time_of(form["to_ms"])
            return remove(form["queue"], type=form.get("type"), tenant=form.get("tenant"), since=since, before=before)


def answer(number: int, verb: str, form: dict[str, Any]) -> None:
    try:
        result = call(verb, form)
    except Unknown:
        result = "Unknown"
    except NotDone as error:
        result = error.code
    with printing:
        print(json.dumps([number, result]), flush=True)


for line in sys.stdin:
    threading.Thread(target=answer, args=json.loads(line)).start()

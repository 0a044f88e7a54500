"""The Python client's part in ScriptedInterfacesTest. DriverCalls describes the lines."""

import json
import sys
import threading
from datetime import datetime, timedelta, timezone
from typing import Any

from tidewater import NotDone, Tidewater, Unknown

client = Tidewater(sys.argv[1])
printing = threading.Lock()


def time_of(millis: int) -> datetime:
    return datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=millis)


def call(verb: str, form: dict[str, Any]) -> object:
    match verb:
        case "enqueue":
            times = {name: form.pop(f"{name}_ms") / 1000 for name in ("delay", "expires_in") if f"{name}_ms" in form}
            return client.enqueue(**form, **times).status
        case "look":
            return client.look_up(wait=form.pop("wait_ms") / 1000, **form)
        case "cancel":
            return int(client.cancel(**form))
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

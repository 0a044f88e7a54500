"""The Python client's part in HttpProducersTest, which describes the commands."""

import os
import ssl
import sys
import threading
from concurrent.futures import Future
from types import SimpleNamespace

from tidewater import Receipt, Tidewater, TidewaterError

servers, queue, timeout_ms, mode = sys.argv[1:]
caller = threading.local()
if mode == "traced":
    # Stands in for OpenTelemetry. A job's payload names the trace in which it is enqueued.
    sys.modules["opentelemetry.trace"] = SimpleNamespace()
    sys.modules["opentelemetry.propagate"] = SimpleNamespace(inject=lambda to: to.update(vars(caller), baggage="b"))


def say(*words: object) -> None:
    os.write(1, " ".join(map(str, ["result", *words])).encode() + b"\n")


def report(future: Future[Receipt]) -> None:
    try:
        receipt = future.result()
        if mode == "follow-up":
            client.enqueue("t", queue=queue, id=f"after-{receipt.id}")
        say(receipt.status, receipt.id)
    except TidewaterError as error:
        say(type(error).__name__, error.message if mode == "explain" else error.job_id)


try:
    tls = ssl.create_default_context() if mode == "tls" else None
    with Tidewater(servers, token="secret", timeout=int(timeout_ms) / 1000, tls=tls) as client:
        for line in sys.stdin:
            id, payload, *again = line.split()
            caller.traceparent = payload
            is_child = mode == "fork" and os.fork() == 0
            job = {"queue": queue, "id": None if id == "-" else id + "-child" * is_child}
            client.submit("t", payload, if_running=again[0] if again else None, **job).add_done_callback(report)
            if is_child:
                break
except TidewaterError as error:
    say(type(error).__name__, error.code)

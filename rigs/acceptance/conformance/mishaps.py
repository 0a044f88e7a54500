"""The Python client's part in HttpMishapsTest, which describes the cases."""

import math
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

from tidewater import Job, JobFailure, Tidewater

case, servers, queue = sys.argv[1:]
client = Tidewater(servers, timeout=0.5 if case in ("timeout", "impatient") else 60)


def tell(call: Callable[[], object]) -> None:
    try:
        print("result", str(call()).lower(), flush=True)
    except Exception as error:
        print("result", type(error).__name__, flush=True)


class Unprintable:
    def __str__(self) -> str:
        raise ValueError


def fail_oddly(job: Job) -> None:
    raise JobFailure.permanent(Unprintable()) if job.id == "object" else JobFailure.snooze(float(job.id))


match case:
    case "timeout":
        tell(lambda: client.enqueue("t", queue=queue))
        tell(lambda: client.purge(queue))
    case "nulls":
        scope = {"queue": None, "order_key": None}
        client.enqueue("t", id=queue, delay=3600, **scope)
        tell(lambda: client.cancel(queue, queue=""))
        tell(lambda: client.cancel(queue, key=None, **scope))
    case "closed":
        client.close()
        tell(lambda: client.work(print, queue=queue))
        tell(lambda: client.cancel("j", queue=queue))
    case "failures":
        client.work(fail_oddly, queue=queue, slots=1, grace=math.inf)
        sys.stdin.read()
    case "restart":
        list(ThreadPoolExecutor(40).map(client.purge, [queue] * 40))
        tell(lambda: "idle")
        sys.stdin.read()
        tell(lambda: client.enqueue("t", queue=queue).status)
    case "burst":
        for receipt in [client.submit("t", "x" * 1000, queue=queue, delay=3600) for _ in range(2000)]:
            receipt.result()
        tell(lambda: client.purge(queue))
    case "cancel":
        tell(lambda: client.cancel("j", queue=queue))
    case "twins":
        for job_id in ("a", ".", "/a", "b/../a", "=."):
            client.enqueue("t", queue=queue, id=job_id)
        for job_id in ("/a", "b/../a", "=.", "a", "."):
            tell(lambda: client.cancel(job_id, queue=queue))
    case "results":
        client.work(lambda job: job.set_result("x" * 60_000), queue=queue)
        sys.stdin.read()
    case "modest":
        client.work(lambda job: job.set_result("x" * 1000), queue=queue)
        sys.stdin.read()
    case "impatient":
        client.work(lambda _: None, queue=queue)
        sys.stdin.read()
    case "stuck":
        client.submit("t", queue=queue, id="stuck")
        threading.Event().wait(0.2)
        client.enqueue("t", queue=queue)
    case "passed" | "passed-whole":
        if case == "passed":
            client.submit("t", queue=queue, id="first", order_key="message-42")
        else:
            client.submit("t", queue=queue, id="~0a39c022~message-42~first")
        threading.Event().wait(0.2)
        client.submit("t", queue=queue, id="second", order_key="message-42")
        client.enqueue("t", queue=queue, id="other")
    case "crowded":
        for i in range(1500):
            client.submit("t", queue=queue, id=f"stuck{i}", order_key=f"key{i}")
        client.submit("t", queue=queue, id="tied", order_key="key900")
        client.enqueue("t", queue=queue, id="other")
    case "breakdown":
        client.enqueue("t", queue=queue)
        with patch("tidewater._run.Run.tick", side_effect=MemoryError):
            tell(client.work(lambda _: threading.Event().wait(), queue=queue, lease=3).join)
client.close()

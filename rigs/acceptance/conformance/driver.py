"""The Python client's part in the conformance tests. Conformance.java describes the commands."""

import ctypes
import multiprocessing
import os
import signal
import ssl
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from functools import partial

from tidewater import Job, JobFailure, Receipt, Tidewater, TidewaterError


def say(*words: object) -> None:
    os.write(1, " ".join(map(str, words)).encode() + b"\n")


def handle(job: Job) -> None:
    say("start", job.id, job.attempt)
    verb, _, ms = job.payload.partition(b" ")
    if verb == b"sleep":
        job.cancelled.wait(int(ms) / 1000)
    elif verb == b"watch":
        job.cancelled.wait()
        say("gave-up", job.id)
    elif verb == b"blind":
        time.sleep(int(ms) / 1000)
    elif verb == b"native":
        ctypes.PyDLL(None).sleep(int(ms) // 1000)
    elif verb == b"fork":
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))
        child.start()
        child.terminate()
        child.join(30)
        say("child", child.exitcode)
        child.kill()
    elif verb == b"signal":
        # A job can start before the main thread has reached run_until_signalled.
        while signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
            time.sleep(0.01)
        signal.pthread_kill(threading.get_ident(), signal.SIGTERM)
    elif verb == b"order":
        say("order", job.order_key, job.sequence)
    elif verb == b"crash":
        os._exit(1)
    elif verb == b"permanent":
        raise JobFailure.permanent("no such user")
    elif verb == b"throw" and job.attempt == 1:
        raise SystemExit("boom")
    elif verb == b"snooze":
        raise JobFailure.snooze(int(ms) / 1000)
    elif verb != b"throw":
        say("bytes", job.id, job.payload.hex())


def lazy(job: Job) -> Iterator[Job]:
    yield job


def report(i: int, receipt: Future[Receipt]) -> None:
    try:
        say("saved", receipt.result().id, i)
    except TidewaterError as error:
        say(type(error).__name__, error.code, i)


def produce(client: Tidewater, queue: str, count: int, pause_ms: int) -> None:
    for i in range(count):
        client.submit("" if i == 1 else "t", bytes([255, i % 256]), queue=queue).add_done_callback(partial(report, i))
        if i % 20 == 19:
            time.sleep(pause_ms / 1000)


command, servers, queue, *rest = sys.argv[1:]
numbers = [int(text) for text in rest]
authority = os.environ.get("TIDEWATER_TLS_CA")
ca_file = authority if os.environ.get("REREADS_CA") else None
tls = ssl.create_default_context(cafile=authority) if authority and not ca_file else None
with Tidewater(servers, token=os.environ.get("TIDEWATER_TOKEN"), tls=tls, ca_file=ca_file) as client:
    if command == "work":
        slots, lease_ms, grace_ms = numbers
        handlers = {"t": handle, "lazy": lazy}
        worker = client.work(handlers, queue=queue, slots=slots, lease=lease_ms / 1000, grace=grace_ms / 1000)
        worker.run_until_signalled()
    else:
        produce(client, queue, *numbers)

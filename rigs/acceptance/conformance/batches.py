"""The Python client's part in ConformanceBatchesTest, which describes the commands."""

import contextlib
import os
import sys

from tidewater import Bulk, JobFailure, NotDone, Tidewater

command, servers, queue, *numbers = sys.argv[1:]
count, wait_ms, lease_ms = map(int, numbers)


def say(*words):
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def produce(client):
    client.enqueue("edit", id="edit", queue=queue, if_running="run_again", delay=7200, max_delay=60)
    with client.batch("final", id="outer", queue=queue, after="finished", parts_timeout=600) as batch:
        for i in range(count):
            batch.add("part", str(i), queue=queue)
        with batch.add_batch("final", queue=queue, parts=1) as inner:
            inner.add("part", "0", queue=queue)
    try:
        with client.batch("final", id="broken", queue=queue) as broken:
            broken.add("*", queue=queue)
    except NotDone as error:
        say("refused", error.code)
    try:
        with client.batch("final", id="holed", queue=queue) as holed, contextlib.suppress(NotDone):
            holed.add_batch("*", queue=queue)
    except NotDone as error:
        say("refused", error.code)


def step(job):
    say("step", job.text, job.attempt)
    if len(job.text) < 3:
        job.then_enqueue("step", job.text + "+", queue=queue)
    if job.text == "large":
        job.then_enqueue("next", os.urandom(300_000), queue=queue, delay=-1)
    if job.text == "huge":
        for _ in range(20):
            job.then_enqueue("next", "x" * 900_000, queue=queue)
    if job.text == "bad":
        job.then_enqueue("*", queue=queue)


def handle(jobs):
    say("call", len(jobs))
    for job in jobs:
        say("start", job.id, job.attempt)
        if job.id == "dies":
            job.set_failure(JobFailure.permanent("its own"))
    if any(job.id == "throws" for job in jobs):
        raise JobFailure.permanent("the call's")


handlers = {
    "part": lambda job: say("part", job.part, job.text),
    "final": lambda job: say("final", job.progress.parts, job.progress.completed),
    "step": step,
}
with Tidewater(servers) as tidewater:
    if command == "produce":
        produce(tidewater)
    elif command == "work":
        tidewater.work(handlers, queue=queue).join()
    else:
        bulk = Bulk(handle, max=count, wait=wait_ms / 1000)
        tidewater.work({"t": bulk}, queue=queue, lease=lease_ms / 1000).run_until_signalled()

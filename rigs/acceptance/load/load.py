"""python load.py HTTP_SERVERS JOBS PAYLOAD_BYTES

Times the Python client as it enqueues jobs and then works them off, and checks that each ran once, intact.
The first of the two rounds warms up.
"""

import secrets
import sys
import threading
import time
from collections import deque
from concurrent.futures import Future

from tidewater import Job, Receipt, Tidewater

UNANSWERED = 4000
SLOTS = 256
servers, jobs, size = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
payload = secrets.token_urlsafe(size)[:size]


def enqueue(client: Tidewater, queue: str) -> None:
    unanswered: deque[Future[Receipt]] = deque()
    for number in range(jobs):
        unanswered.append(client.submit("load", payload, id=str(number), queue=queue))
        if len(unanswered) == UNANSWERED:
            unanswered.popleft().result()
    for receipt in unanswered:
        receipt.result()


def work(client: Tidewater, queue: str) -> None:
    runs: list[int] = []
    done = threading.Event()

    def handle(job: Job) -> None:
        runs.append(int(job.id) if job.text == payload else -1)
        if len(runs) >= jobs:
            done.set()

    worker = client.work(handle, queue=queue, slots=SLOTS)
    done.wait()
    worker.close()
    assert sorted(runs) == list(range(jobs)), "some jobs did not run once, intact"


with Tidewater(servers) as tidewater:
    for name in "warm", "timed":
        own_queue = f"{name}-{time.time_ns()}"
        for step in enqueue, work:
            start, cpu = time.monotonic(), time.process_time()
            step(tidewater, own_queue)
            rate, cost = jobs / (time.monotonic() - start), 1e6 * (time.process_time() - cpu) / jobs
            print(f"{name} {step.__name__}: {rate:.0f} jobs/s, {cost:.0f} us of the client's CPU a job")

"""Enqueues and works until its input ends, and prints what happens for check-upgrades.py."""

import sys
import threading
import time
from itertools import count

from tidewater import Tidewater


def say(*words: object) -> None:
    sys.stdout.write(" ".join(map(str, words)) + "\n")
    sys.stdout.flush()


ended = threading.Event()
threading.Thread(target=lambda: (sys.stdin.read(), ended.set())).start()
with Tidewater(sys.argv[1]) as tidewater:
    tidewater.work({"t": lambda job: say("ran", job.text, time.time())}, queue="python", slots=8)
    for number in count():
        tidewater.enqueue("t", str(number), queue="python", id=f"python-{number}")
        say("saved", number, time.time())
        if ended.wait(0.02):
            break
    time.sleep(3)

"""The Python client's part in HttpWorkerCloseTest."""

import os
import sys
import threading

from tidewater import Tidewater

client = Tidewater(sys.argv[1])
ran = threading.Semaphore(0)
client.work(lambda _: ran.release(), queue="busy", slots=1)
idle = client.work(lambda _: None, queue="idle")
# The second job starts after the first one's outcome was handed in.
ran.acquire()
ran.acquire()
idle.close()
os.write(1, b"closed idle\n")
os._exit(0)

"""The worker of PythonStandbyTest. Each job holds the interpreter's lock for as many seconds as its payload says."""

import ctypes
import os
import ssl
import sys

from tidewater import Job, Tidewater

servers, queue, authority = sys.argv[1:]
sys.frozen = "FROZEN" in os.environ
if "NO_INPUT" in os.environ:
    os.close(0)


def block(job: Job) -> None:
    print("start", job.attempt, flush=True)
    if "EXEC" in os.environ:
        if os.fork() == 0:
            sys.stdin.read()
            os._exit(0)
        os.execvp("sleep", ["sleep", job.text])
    ctypes.PyDLL(None).sleep(int(job.text))
    print("cancelled", job.cancelled.wait(0.5), flush=True)


with Tidewater(servers, token=os.environ["TOKEN"], tls=ssl.create_default_context(cafile=authority)) as client:
    client.work(block, queue=queue, slots=1, lease=4).run_until_signalled()

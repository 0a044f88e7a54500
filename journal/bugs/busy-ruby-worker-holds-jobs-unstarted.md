# A Ruby worker whose handlers compute holds further jobs unstarted

**Found by** an independent, model-run test of the clients. **It is open,** and has no test, as it shows only by the wall clock.

**How it shows.** A worker had 16 slots, and eight handlers that computed in plain Ruby. It leased five quick jobs. They began 11 to 57 s later, though a second worker was idle. With handlers that slept, all began at once.

**Cause, by reading.** Each hand-over between threads waits for the interpreter's lock. After slow checks, `Freshness` leaves a tenth of a second from the answer. By the time that the job's own thread runs, the job needs another check, and those keep it from other workers.

**Weighed, not built.**

- Counting the hand-over as part of the check would start such jobs, but later than a second after a cancel.
- Giving a job back after so many checks does not keep the same worker from leasing it again, and a slow link needs three.
- A job's own thread could make its check, with no hand-over. That takes a request and a connection for each such job.

**Until then,** give a worker whose handlers compute few slots, and start more processes.

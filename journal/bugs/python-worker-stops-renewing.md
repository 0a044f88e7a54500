# A Python worker stopped renewing leases for good

**Found by** an independent, model-run test of the clients.

**How it showed.** With default options and no fault, the renewing thread died of `OverflowError` within seconds. The worker went on taking jobs, and long ones lost their leases.

**Cause.** A job that has yet to start is due at infinity. If every held job was such, the thread asked for an infinite wait, which Python refuses.

**Fix.** The wait is capped at `threading.TIMEOUT_MAX`, which also replaces the special case for no jobs. It costs nothing. A thread that dies of something else still does not stop its worker.

**Test.** `PythonRenewalTest`.

# Renewals must not wait for the work that they protect

**The problem.** With no fault, a job ran twice when its worker's own work held up its renewal. A Python handler [kept the interpreter's lock](bugs/busy-interpreter-loses-leases.md) for 10 s under a lease of 4 s. A Java worker's [large results filled its connection](bugs/java-results-hold-up-renewals.md).

## Python: a child process stands by

No thread of the interpreter gets a turn, so the renewal has to come from another process. The worker still renews by itself. The child renews only a lease that is half over, and so costs the cluster nothing as a rule.

| Question | Chosen | Not chosen, on paper |
|---|---|---|
| How does it start? | A new, isolated interpreter | `fork` would bring the TLS context along, and needs no interpreter. But it runs the program's fork hooks, keeps a copy of its memory and sockets, and can inherit a held lock |
| How does it learn of leases? | A table in shared memory, which also takes its renewals back | A pipe costs each job two system calls, can fill, and may be unread when the worker wakes and judges its lease lost |
| When does it step in? | By the lease's confirmed end | By a heartbeat. A handler that makes many native calls lets a heartbeat through, but not the dozen turns that a request takes |
| How does it tell paused from busy? | It reads the worker's `/proc/self/stat`, through a descriptor that the worker opened | The earlier prototype could not, and a paused worker kept its jobs |
| Whom does it trust? | Exactly the certificates that the worker's own context has accepted. The worker greets each node once a minute for that | Paths of certificates would be a new option, and would not help programs that pass a context. `get_ca_certs` leaves out directories and system stores |

A lease stays in the table until its outcome is confirmed, since another handler may take the lock before that has left.

**Tried** on three real nodes, with a block of 14 s under a lease of 6 s, and a node killed meanwhile. The job ran once with a CA file, a CA directory, an unverified context and no context.

**Cost.** One small process for each client that has workers. Over 30,000 empty jobs, four runs each in turn, a job took the worker 150, 106, 119 and 111 µs of CPU, against 100, 106, 104 and 89 before.

**What is left.** A context's client certificate cannot be read out of it, so behind a proxy that demands one the job above still ran again. A frozen program has no interpreter to start. Both go on as before, and log a warning. Other systems than Linux have no such `/proc`, and start no child.

### What an independent, model-run test found

It tried some thirty ways for a worker to block, fork, stop or end, on three real nodes.

| Find | What was done |
|---|---|
| A worker that called `exec` while a fork of it lived kept its leases, until `max_run_ms`. The fork held the pipe open, and `/proc` showed the new program | The child now ends when it gets a record lock that the worker holds. That replaces both signs |
| With standard input or output closed, the table took that descriptor's number, and the child failed | Both descriptors are moved above 2 |
| A handler that calls `os.wait()` until no child is left hangs | At first an upgrade step, as a grandchild cannot be killed safely. But it need not be: it ends when the worker frees the record lock. So the standby now forks at once, which delays a worker's start by 11 to 14 ms, and says on its error pipe whether it failed. A worker with process ID 1 inherits it again, and reaps it |
| Jobs that arrive during a block are not renewed, and go back | Nothing. With four slots, 96 jobs that each blocked for longer than their lease all started once, at attempt 1. They count as lost for another job's sake |

## Node.js and Python: waiting results must leave room for their renewals

The same test gave a Python worker 4,000 jobs that each failed with 2 KB of text, under leases of 4 s, on an uplink of 2 Mbit/s. 388 ran twice.
The 4 MiB of outcomes that may wait were 2,000 leases, whose renewals would by themselves about fill that link.

A waiting outcome now weighs at least its lease's share of 400 renewals a second. Under the default lease that is about the least weight that it had before. Under a lease of 4 s, about 530 may wait (`WaitingResultsTest`).

## Java: renewals pass the results

Pacing the results [had been tried and undone](bugs/stopped-shard-holds-up-java-results.md), as an answer that does not come may mean a thin link or a stopped shard. Now no result waits in the worker.

- **Renewals take a second connection,** but only while the first has over 16 KiB of results that may not have arrived. Most workers never open it. Results stay with the subscription, whose list of busy leases they must not pass.
- **Probes take it too.** Behind the results they would make the node pass for silent, and the results would be sent again by another way.
- **A lease is renewed until its outcome is confirmed,** past `max_run_ms` if need be. The first version did that for every late outcome, and so doubled the messages after an outage, which a test caught. Now it needs results to be on their way.

Three real nodes, 128 slots, results of 60 KB, leases of 30 s and three long jobs, for 100 s. The uplink was a token bucket with a queue of 200 ms. One run each.

| Uplink | Runs | Jobs | Completed | Results that the link's bytes would hold |
|---|---|---|---|---|
| 1 Mbit/s, at 1914fb2f | 370 | 224 | 19 | 209 |
| 1 Mbit/s, first version | 298 | 298 | 195 | 209 |
| 1 Mbit/s | 297 | 297 | 194 | 208 |
| 500 kbit/s | 210 | 210 | 90 | 103 |

A router that queues for seconds delays both connections alike. That was not tried.

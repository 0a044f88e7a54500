# How does a worker know that a delivery is not too old to start?

**The problem.** In an independent, model-run test, a dispatcher was cut off for 3 s, three times. 56 jobs then started over a second after their completion was confirmed. Their deliveries had waited in TCP,
and the client counted each lease from its arrival. Pausing a worker showed the same for cancels, in all three clients. So did a job that waited for an executor's thread, or behind a Node.js handler that blocks.

A finish is confirmed only once no dispatcher can send the job. So it is enough to start a job within a second of its sending, or of a request whose answer shows it unfinished.

| Option | Verdict |
|---|---|
| Check every job before it starts | Not built. It adds a commit to each job |
| Compare calendar clocks | Not built. A worker's wrong clock would decide safety |
| Count from the last request that was answered | Needs nothing from the node, so it serves for older nodes. Alone, it checks the first job after every lull, and after every long poll |
| Give an old delivery back | Not built. A slow link would get no job at all |
| **Stamp deliveries with the node's monotonic clock, and check only those that may be old** | Chosen |

**The bound** (`NodeClock`). A reply is stamped after its request left, which ties the two clocks from one side. The tie loosens by a thousandth of the time since, for drift. The probes that an idle worker already sent, twice a minute, renew it.
A busy worker asks for a round trip when deliveries seem over 50 ms old, which on a calm link is every 50 s. Over HTTP each poll is its own round trip, so the reply only says how long the poll had waited. That is a header, since generated clients refuse new fields.

**The check** is the extension that limited jobs already made before their start, so it needs no new message, and older nodes serve it. The limit is 750 ms, which leaves the rest for the handler to get going.

**A check can be late too,** so its answer counts from when it was asked, and a late one is repeated. On a link whose every round trip is over 750 ms that would never end, and no protocol can do better there.
After three slow checks in a row the job starts, if the last was within 100 ms of the quickest. Each job keeps that count itself: with one count for a client, quick answers from other shards would starve a slow shard's jobs.

**Inside the client.** Freshness is tested last, on the handler's thread. That thread waits for its check, since another turn in the executor's queue would age the job again.
In Node.js, the worker waits up to 500 ms for checks before it runs another handler, or a blocking one would make the link seem slow. It checks only twice as many jobs as it has just started, which keeps a long line of blocking handlers from costing checks by the square.
A job that can expire no longer starts untold after a second with no node in reach, as it is then too old.

## Results

| Test | Before | After |
|---|---|---|
| The three cuts: jobs that started late | 56, 4 and 28, in the independent runs | 0 of 28,343, 30,391 and 32,273 |
| A paused `work`, Node.js and Python worker, each against nodes of 18101d19 and new ones: the cancelled job started | 6 of 6 | 0 of 6 |
| A Node.js worker's CPU a job, in µs: 30,000 empty jobs, three runs, on a busy machine | 42, 46, 43 | 45, 45, 45 |
| Python's | 63, 69, 71 | 67, 70, 71 |

The cost in Java and on the nodes was not measured apart. It is a stamp for each message, and a few reads of the clock for each job.

The tests are `LateDeliveryTest`, `LateStartTest` and `HandlersTest.aJobThatIsCancelledWhileItWaitsBehindAnotherNeverStarts`.

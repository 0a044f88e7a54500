# A generator that can be believed

## The problem

`bench` is the judge of every other decision, so it has two ways to do harm: to pass a queue that lost a job, and to report its own slowness as the queue's.
At three times the brownout workload it must follow 30 million jobs, from 900 producers and 9,000 workers, and stay within 5 ms of its plan.

## Decisions

**The plan is a function of the seed.** Every process walks the whole stream of arrivals and sends its own producers' share. A job's type, size and due time come from a hash
of its number. Giving each process a thinner Poisson stream would be a little cheaper, but the jobs would then depend on the number of processes. This way the checker can also
replay the plan, and a send that was never made shows up as missing.

**Record now, judge later.** Clients append rows of ints: about 60 bytes a job, and no objects. Judging live would need a job's producer and worker in one process. Judging afterwards
makes one machine and many the same code. It took 2.4 s for 3.2 million jobs.

**Every send has its own payload, copies of an ID included.** A run then says which send became the job. Without that, a doubled job and a fair second job after a completion look alike.

**The queue's word is not evidence.** Dead letters and held jobs are read back and checksummed. A dead letter with fewer reported failures than attempts must have lived long enough for the
missing leases to expire. Data directories are measured as well as reported. Dispatch memory is the exception: only the node can count it. `CheckerTest` runs the real generator against a
queue in memory that makes one of eleven mistakes, and each must break its own rule or condition and no other rule.

**A downstream is one number,** the time at which it is next free, moved on by compare-and-set. Processes of one machine map the same word, so the line is exact. Dividing capacity
would lose calls whenever one share idles, which biases `downstream_use` downwards; we accept that only between machines.

**Handlers sleep on a timer thread that wakes every 200 us.** A scheduled executor would take a lock, and often a wake-up, for each job. The price is up to 0.2 ms on each handler and each send.

## What it costs

| Run | CPU a job | Lag, p99 |
|---|---|---|
| Generator alone, stub queue, 135,000 jobs/s in one process | 5 us | 0.9 ms |
| With the real client, 45,000 jobs/s, 3,000 workers, two processes, an overloaded cluster | 109 us | 8 ms |
| With the real client, 22,500 jobs/s, 1,500 workers, ZGC, two runs | 139, 140 us | 50, 2.1 ms |
| The same with Shenandoah, huge pages and compact headers, two runs | 129 us, and one run that fell behind | 2.7, 48 ms |

All but the first ran while other work kept the machine's load between 55 and 97 on 32 cores, so the lags are upper bounds. Payloads, checksums and records, which we had taken care over, are a
twentieth of the cost. Four fifths is in the client's I/O threads: a third of that in the kernel, the rest a flat profile of map look-ups and flushes across thousands of clients, each cold in the cache.

We guessed that huge pages and smaller objects would cut that. They gave 7% in the one comparable pair, which is within the noise, and Shenandoah's longest safepoint was 25 ms against ZGC's 1.3 ms. ZGC stays.

The two lags near 50 ms are not explained. Each came right after another heavy run on the same disk, and the downstreams' shared word was then mapped from a file on that disk, where a
write can wait for write-back. It now lives in `/dev/shm`.

## The project's own workloads

Eight workloads and their conditions were worked out from capacities and committed before any was run. The first runs, at 0.14 to 0.5 of their scale on a loaded machine, lost nothing and
found two faults in isolation, on traffic unlike that of the brownout file:

- `shifting`: after one database recovered and another went slow, types of the recovered one still waited 4.1 s at p99.
- `mixed-sizes`: eight types of large jobs took slots at only 22 a second, were never limited, and in the end kept small jobs waiting 4 s.

## A slow machine or a slow queue

Runs of one commit passed and failed by machine, and the report could not say why. Each phase now shows a small synced write beside the data, the device's traffic and the stolen CPU.
In the first two brownouts that missed their enqueue p99 since, that write had a p99 of 25 to 39 ms in the stall and the recovery. A write that falls due during a stall counts its wait, or a stall of a second would be one sample.

The lag of the pacer shows only that thread. A saturated I/O thread of the generator delays answers unseen, so the report also gives the time for which the busiest one ran or waited for a core. That voids nothing, since a slow client is the product's fault too.

A merge of 100 million jobs did not end. It checked on one core, sorted every send for each percentile, and looked up every unfinished job with its payload, at about 4,000 a second on three small nodes.
Now the check runs on all cores and percentiles are counted: made-up records of 101 million sends took 36 s on four cores, without reading the files. Look-ups stop after 15 s, but only in a merge, and only once the run has failed anyway.
Those that are made are spread over the run, so a loss of one job in a thousand would still show. We did not take the queue's own count for the rest, as its word is not evidence.

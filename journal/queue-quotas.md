# A queue's quota is divided on demand, by an owner that keeps nothing

Each shard enforced its share of a queue's quota, and admitted a job while it was below that share. On five nodes and ten shards, a queue of 100 KB jobs with ordinary IDs was first refused at 52% of 5 MB.
One of 1 MB jobs came to hold 450% of 2 MB, as every shard passed its share by a job.

Wanted: refuse only at the quota, and pass it by one job at most. A queue far below its quota should send nothing, and go on beside a silent shard.

## Options

These were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Shards go by each other's last reports | Each can fill all the free room at once |
| An owner admits each job | A round trip and a second commit for every job, and the owner's silence stops the queue |
| The control group divides the quota in the map | Near the quota the map would change for every job, and enqueues would need the control group |
| An owner logs its loans | Two logs must agree on each loan, and a split must hand over both ends |
| Loans in memory only | After a failover a shard knows nothing, and one silent shard then stops an empty queue |
| No owner: a shard logs a claim, and then reads all others' | It is safe, and needs no leader. But a flood on a full queue has every shard asking every other, and two claims can defeat each other |
| **Each shard logs only its own allowance. An owner with no state counts them all, and divides the rest** | A division needs every shard |

A first quota, a changed one, a failover, a split, an accepted loss, a lost message and a restore all take that one path. An allowance names the quota, the range and the epoch for which it was given, and is void under any other but a higher quota.

## Why it is safe

A shard reports only after a commit, so a deposed leader cannot. A grant only raises an allowance, by room that the reports showed to be free, and it works only if the shard has made no report since.
The owner commits between the last report and its grants. Any later owner therefore counts afterwards, and at each shard either sees the grant or voids it.

The first pass takes nothing back. If it did, one job that did not fit would empty every allowance, and a silent shard would then stop the queue. For the same reason a queue is divided as soon as its quota is set, and again as it drains from over half full.

## What went wrong

- The plan was to give a shard with no logged allowance its share of the hashes. That admits jobs after a quota has been lowered below what one other shard holds.
- The first version refused the other waiting jobs as soon as it had handed out the last bytes. Seed 125 of 300 of `QueueQuotaFaultsTest` ended with a refusal at 79%. We took it that the job which got those bytes was never saved, and did not trace it.
  Now only saved jobs can make a queue full, so a refusal takes one more count.
- With only that, a flooded queue that drains is never found full, since some job finishes during every count. Its senders would wait, and hold up other queues' jobs in their batches.
  So the count after the last bytes also includes the jobs that have finished since the one before.

## What it costs, and what it leaves

Both queues from the top now stop at 100%. One HTTP client then sent jobs of 5 KB one at a time, to five nodes that shared four cores of a busy machine. These are medians in ms, of one run each:

| | 18101d19 | c6a7f72c |
|---|---|---|
| No quota | 3.2 | 3.6 |
| Far below its quota | 3.3 | 3.6 |
| Filling a quota of 2 MB | 3.4 | 3.7 |
| Refused, about 100 times a second | 2.9 | 3.4 |
| Refused, once in 300 ms | 4.2 | 8.9 |

The first row shows how far the runs differ for other reasons. Throughput was not measured.

- A verdict of "full" stands for 100 ms, or a flood would wait for a count with every request. A spilled job's bytes leave the tallies at the next checkpoint, about a second later, as they always did.
- Beside a silent shard nothing is divided. The reachable shards could still trade their allowances, or find that they alone fill the quota. That was left out, as a dead node silences no shard that has three copies.
- The Java client still spreads such a queue's generated IDs over all shards. Format 4 needs that, and it keeps divisions rare.

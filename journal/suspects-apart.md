# Suspects are kept from each other, and no worker is emptied

A dispatcher sees only part of a worker's process, so three things cannot all hold: never charge a good job, always bury a culprit, and never hold other jobs back.
[Emptying workers](crash-suspects.md) gave up the third, and had gained a rule for each failure. The last two are the brief's promises, so they now come first.

| Option | Against it |
|---|---|
| Empty only the suspect's own subscription | Its own queue still waits, for times that quadruple |
| No isolation: delay each suspect at random, and charge from the ninth loss | A long good job is killed by every one of the culprit's runs, so both reach nine together |
| Never charge a job that had company | A culprit on a busy worker never dies |
| **Keep suspects from each other, and let all other jobs flow** | A culprit crashes a busy worker nine times before it is charged, where it was three |

The options were weighed on paper. Only a job with many losses can be charged for another's crash, so only such jobs need protecting, and one culprit cannot follow a good job up the count.
The wards, the holds and the three ways of judging company are gone. `Company` judges a loss and says whether a suspect may join, and `Suspects` starts them.

`WorkerCrashTest` is unchanged. It failed at first, because a suspect started at once beside the rest of a small backlog, and so was not charged. A suspect now waits half a second for an idle worker.
A suspect's lease that has company is recorded with fewer losses, so that a shard which outlives the dispatcher spares it. That at first reset every count, so the expiry now carries the true one.

## What remains

- A good job that is lost nine times running is charged. That takes a stream of new culprits or, at an HTTP poller, a culprit from another dispatcher that crashes the process more often than the job can finish.
- An HTTP poller's jobs from two dispatchers are seen together only if it [says so](bugs/poller-of-two-dispatchers.md).
- At an address, a job that hangs beside a long one is spared eight times. Until the long one ends, that looks just like a crash of both, and waiting for it could hold a retry for 12 hours.

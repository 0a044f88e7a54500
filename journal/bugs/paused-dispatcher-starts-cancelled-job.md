# A dispatcher that was paused with its clocks starts a cancelled job

**Found by** an independent, model-run review: the simulator's `ClockFaults` pauses no dispatcher, and the manual did not say why.

**How it showed.** A hypervisor freezes the dispatcher's machine, with its clocks. Its shard writes it off, and confirms a cancel. The machine wakes, and a poll reaches it before any peer's message. Its [start lease](../start-lease.md) seems to have time left, so it hands out the job.

**The wrong guess** was that only a round trip before every start would tell, so it was first made a limit. But a worker's clock ran on. It is enough to have one round trip after each moment at which a worker takes the node's clock on trust.

| Taker | What shows the pause | Cost |
|---|---|---|
| A Java worker that was subscribed | Its [tie to the node's clock](../late-deliveries.md) already made such a job seem old, so it checked it. But the next answer tied the clocks anew, and later jobs seemed fresh. It now also keeps an upper bound, and when that is broken it keeps the old tie for a start lease's term (`NodeClock`) | A few comparisons for each reply |
| A poll, so every HTTP and SQS worker, and a new subscription | It is opened at once, but offers no slot until peers have answered a question that was asked after it came (`PauseCheck`). One question at a time serves all that wait | One round trip between nodes for each, which one that waits for a job anyway does not notice |

If no answer comes, the request waits 800 ms, by which time every earlier start lease is over. After a pause has been found, nothing is confirmed for as long. So the dispatcher itself needs no rule for a jump of time.
A poll that was open before the pause can still get the job. To its caller that is a slow reply, which the project's clients check.

**An attempt that failed.** [The patch](paused-dispatcher-starts-cancelled-job.patch) held back a connection's first subscription whole, with all that followed it there, as polls then were. That closes the case, but fails `PastCapacityTest` on 12 nodes. These are one simulated run each, at twice the capacity:

| | Jobs a second | Connections dialled (limit 1,200) |
|---|---|---|
| Before | 3,984 | 961 |
| Only polls wait | 4,155 | 952 |
| First subscriptions wait too | 3,073 | 1,745 |

The likely cause, which was not traced: workers redial a node that lags, and their outcomes then wait behind the new subscription. Withholding only the jobs passes that test. It serves polls too, so the lines that kept each connection's requests in order are gone.
It applies to every new subscription, and not only to a connection's first, as an earlier one may have ended before the clocks were tied.

**Not taken.** Adding the pause to the dispatcher's own clock would reuse all that handles a paused process, but would cut short a lease that it grants as it wakes. A check with the shard before each start costs a commit for each job.

**What it costs in a fault.** A node that has just been cut off from all its peers no longer gives its buffered jobs to new polls and subscriptions, as it did for up to 800 ms.

**Tests.** `PausedDispatcherTest` and `NodeClockTest`. `RemovedJobTest` and `StartLeaseTest` asked a cut-off dispatcher by a poll, which now outwaits the very lease that they test. They first ask by a subscription that has been open all along, with its one slot filled.
With the patch, simulator seed 167 also spared a job that was lost alone, as its worker's renewal waited behind a poll on the same connection.

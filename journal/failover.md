# Short pauses in a failover

At 504f420 and 45,000 jobs/s, a graceful restart held enqueues for 330 to 482 ms, against a target of 100. After one cut-off, delivery took 1,527 ms, against 1,500.

## What was changed

These were built together, so there is no figure for each alone.

| Cause | Change |
|---|---|
| Between two leaders a redirect named nobody. The client searched and backed off, which took longer than the handover | A replica keeps requests until it knows a leader, for 100 ms at most |
| Each of the requests that came back together counted as a setback, and lengthened the client's pause | They count once |
| A router timed each request to a silent node by itself, while the client waited for the last of them | One silence ends all |
| A new leader listed its whole backlog before it answered anyone | It takes the latest 2,048 jobs at once, and the rest 50 ms later |
| A new leader relayed nothing until the old dispatcher had answered or been written off, which takes 1.1 s | No other dispatcher can hold a job of the new term, so those go to a standby at once |
| When a dispatcher returned, large workers took busy slots from the others, which then started nothing until they were within the rest | Only free slots move, and only once the newcomer has delivered a job |

## The same trap when a queue widens

Every run of `chaos/failover.json` had a wait of about 3 s just after its load tripled. The per-second log showed no healthy job starting at all.
The queue had gone from one dispatcher to three, and each worker cut the first to a third of its slots while slow jobs held nearly all of them.
The rule for a returning dispatcher now covers this too. Healthy jobs that waited over 100 ms fell from 69,625 in one run to 21,056 and 24,946 in two.
The longest wait only fell from 2.6 s to 2.3 and 2.4 s: the new dispatchers know no type, and give their few free slots to slow ones.

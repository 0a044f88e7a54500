# Cluster time

## The problem

Each node stamped due times and lease ends by its own wall clock. With one clock of three an hour ahead for 8 s, 110 of 300 delayed jobs ran half an hour early, and 200 of 600 were
stranded for the hour after the clock was put right. The simulator had clock jumps, and missed this because each jump widened its tolerance by the jump's size: the fault excused itself.

## Options

| Option | Why not |
|---|---|
| Stop a node whose clock is off, as CockroachDB does | With one peer down that is an outage, and safety here does not depend on clocks |
| Take the time from the control group's leader | The leader's clock can be the wrong one, and jobs must flow while that group is down |
| A hybrid logical clock | It takes the largest time that it has seen, so one clock that runs ahead infects all for good |
| The median of the wall clocks, all the time | Two clocks have no median. A node that has run all along knows more than its wall clock: it knows that it did not jump |
| **Monotonic time plus an agreed offset** | Chosen |

A jump is seen locally, with no message, as a change of wall time against monotonic time. Peers are needed only to start, and to tell a wrong clock from a corrected one.
So nodes at rest compare clocks twice a minute, and once a second while in doubt.

## Details that took thought

- **A right clock is used as it is.** Time from a peer is uncertain by half a round trip, which would have made every node a little different from NTP's time. Only an outvoted node uses a peer's.
- **An outvoted node keeps refining.** The first version kept the reading that it had adopted. On separate machines a cold JVM's round trip left one node 120 ms off for as long as its clock was wrong, and
  154 delayed jobs ran up to 126 ms early. Each later reading now moves the time just far enough to lie within that reading's error.
- **A starting node holds back consensus messages until its time is agreed.** Any node that can send it one can also tell it the time, so this costs one round trip and no availability.
- **Most clocks win only after a minute,** since one bad time server moves them all together. The price is that a lone node follows a real correction a minute late.
- **Two nodes that start cold and disagree** cannot know who is right. Each stores a time that has passed, once a minute, and they take the earlier clock that is not before it.
  That is wrong only for a clock that is behind by less than the outage's length and a minute, and then jobs are late until a third node answers.

## Leases that were short

A run on separate machines read leases up to 105 ms short. That was the check's error: it compared a look-up's time with its own clock, and the nodes were 53 to 119 ms behind it. A dispatcher times a lease by its monotonic clock, and nobody else judges it meanwhile.

But a lease that outlives its dispatcher is judged by the shard's leader, against an end that another node, or the same one before a step, wrote by its own clock. Each may be 250 ms off cluster time, and in `StaleTest` a step of 200 ms made a renewal `stale` 100 ms before its lease's end.
Ends are now recorded 500 ms later, and shown without that. Having each new leader start every lease afresh would need no clock at all, but it would have to visit them all, and elections could keep a dead worker's lease for ever.
The price is that such a job runs again half a second later.

## The check

The simulator's new fault puts one clock an hour off, often through a restart, and allows half a second. The planted bug `machine-clock-trusted` shows that it bites.

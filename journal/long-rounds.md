# Why a backlog of 100,000 types cost leaders

## The problem

300,000 tiny jobs in 100,000 types drain on three cold nodes that share four cores, and each node is sized as if it had all four. No node stopped, but shards elected new leaders with no fault injected.
A follower stands for election after 350 ms of silence, and here a thread gets about a fifth of a core. So 70 ms of CPU in one round is enough.

A CPU profile showed only that the compiler had a third of the machine. What found the causes was a watchdog, like [this one](brownout-tail-watchdog.patch), that sampled each round of over 100 ms and printed its CPU time beside its length. The collector's log found the last.

## What the long rounds were

The longest of each kind that we saw, in one to three runs.

| Loop | In | ms; of which CPU | Change |
|---|---|---|---|
| Log | A heartbeat or a new map, waiting for the dispatcher's lock | 354; 16 | It leaves the call for the dispatcher, and reports the previous figures meanwhile (`SideLock`) |
| Log | A new leader, making a lane for each type | 752; 142 | 8,192 new lanes a tick (`Rescan`) |
| Log | A new round, putting every lane into a hash set for review | 257; 56 | A flag in the lane, and a queue |
| Log | A heartbeat, looking at every type's counts | A few samples | Only the types that were touched |
| Dispatcher | Looking for idle types | 843; 188 | 4,096 a tick |
| Dispatcher | Reviewing the types that wait for slots | 624; 112 | 4,096 at a time, as often in all as before |
| All | ZGC's allocation stall, after a minor collection of 6 s on its one thread | 970 | It may use four threads |

The first was the surprise. The two loops were thought to be independent, but every long round of the dispatcher was also one of the log's, as soon as a heartbeat fell into it.
The lock's comment said that such calls were rare, which was true and did not help.

The rest feed one another. A long round lets a start lease lapse, the dispatcher gives back its buffer, the shard takes 125 ms of CPU to file those jobs again and loses its lead, and its successor must make all the lanes.

## What it gained

The runs were in this order, not in turn, on four cores of a busy machine. The changes were not timed singly.

| Build | Drained in, s | Elections that nobody asked for | Allocation stalls, over all threads |
|---|---|---|---|
| 8e42a2af | 61, 53, 49 | 4, 7, and at least 1 | Not logged, 9, 0 |
| b2e21d5f: the first five rows above | 58 | At least 3 | 11 |
| And four threads for ZGC | 47 | 0 | 0 |
| And the review in steps | 51, 45, 43 | 2, 0, 0 | 10, 0, 4, of up to 163 ms on the log's loop |

Most runs before the last row had the watchdog or a profiler beside them. **So leaders are still lost in some runs.**

## What is left

| Round | ms; of which CPU |
|---|---|
| The dispatcher gives back its buffer when a start lease lapses | 1,355; 267 |
| It forgets an ended round's backlogs (`Intake.sweepLapsed`) | 509; 89 |
| It takes in peers' findings, 8,192 types a message | 639; 140 |
| The shard files a returned buffer | 423; 125 |
| Ordinary enqueues and entries, in code that is not yet compiled | 360; 87 |

A node's live heap also reached about 700 MB of 1,392, so the collector has little room on such cores.

## A trap in the rescan

A job can be spilled between two steps, before the scan has come to it. A spill tells only lanes that exist, so that job would have waited until the next leader. Its type's cursor now goes back to the start, and `RescanTest` fails without that.
A step is a quarter of the lanes' budget, between 64 and 8,192, so small nodes take several steps too.

# Dating plain jobs after a pause, with no round trip

## The problem

Nothing on a machine shows that it stood still with its clocks. [Delays, retries and reads](steady-cluster-time.md) wait one round trip until peers have confirmed the time. Plain enqueues and completions did not, as they are nearly all of the traffic.
So a leader that woke and kept the lead dated them early by the pause. On real nodes a purge by age then removed 40 and 80 of 120 later jobs, and 86 of 120 remembered IDs made a second job.

## Options

Only the chosen one was built. The others were weighed on paper.

| Option | Against it |
|---|---|
| Hold every enqueue and completion too | It is the only one with no gap. But it adds a round trip to each, which doubles a commit between regions, and holding just the lease records had already failed `PastCapacityTest` |
| Hold them only while a replica is down | It misses a pause that is too short for an election, and peers that were stalled too |
| Followers refuse an entry whose time is behind | The entry stays in the leader's log, which then wins the election. It would have to cut its own log, which nothing else in consensus does |
| Log the pause, and have purges spare its jobs | A new kind of state for splits, backups and standbys. Look-ups would still show the early date, and a purge with a lower bound needs the opposite rule |
| Give the job a later payload with the right date | Jobs with an order key have none |
| **Learn of the pause from the acknowledgement, and date again before answering** | Chosen |

## The design

1. A follower's acknowledgements carry its cluster time. That is an advisory extension, which 0.5.0 skips.
2. A node that gets one from over 250 ms ahead holds all consensus messages until its peers have settled the time, for 300 ms at most. So it commits nothing meanwhile.
3. Before a leader applies an entry, it checks whether its clock has jumped. If so, `EarlyDates` replaces each uncommitted job by a copy, as a redrive does, and restarts the terms of uncommitted completions. Every answer then waits for that entry.

Nobody has been told of those jobs, so the present is a right date for each, even for one that arrived before the pause. Nothing new is stored, so it works at format 7 between upgraded nodes.

A shard with one copy has no acknowledgements. In a cluster of several nodes with one copy, all requests therefore wait for the peers. So does an enqueue with `run_again`, which waits for dispatchers anyway.

**A first idea** was to date by the follower's time without holding anything. One wrong peer would then date jobs in the future, where a later purge misses them.

## Cost

About ten bytes in each batch of acknowledgements. One round trip for `run_again`, and for requests in a cluster of several nodes with one copy. None of it was timed.

## What it leaves

- [A leader that is lost](bugs/woken-leader-is-lost-before-it-dates-again.md) between sending such an entry and its correction.
- A look-up that is decided in that same moment shows the first copy's key and date.
- If the copies fill several entries and the leader is lost between two of them, an order key's jobs from that moment can change places. That is from reading.

# A commit that does not wait for the leader's disk

## The problem

With one disk of three stalling for 2 s every 10 s, enqueues had a p99 of 261 ms against 6, for good. Raft did commit once both followers had an entry, but a replica applied only what its own disk had,
because a job's place in the log is its address. The leader handed over after half a second, and got its shard back 5 s later, in time for the next stall.

## Options

| Option | Against it |
|---|---|
| Only hand over sooner | Every stall still costs the time to notice it, and short ones cost an election each |
| Answer enqueues at the commit, and apply later | Deliveries would still wait. Every look-up, count and purge would have to know of jobs that are saved but not in the store |
| Give entries their places long before they are written | A full disk lays a batch out again, in another place |
| **Apply from memory, and learn the place afterwards** | The store can be ahead of its own log |

The store already knew that state from catch-up: records that are only in memory, and a note in the checkpoint (`Rows.Lead`) that keeps it from mixing two histories after an accepted loss. So the last option needed no new format.

Our first plan was that no checkpoint begins while an applied entry is unwritten. That deadlocks: a full log waits for a checkpoint, which waits for the log. A checkpoint now goes on, stands no later than the log, and spills no unwritten job.

A trailing follower has to be released too, or the two followers are no majority. The leader times its own writes as it does a needed follower's.

## A disk that keeps stalling

A node tells its leaders when two stalls have come within a minute, and goes on saying so until three more have failed to come. Leadership leaves it only for a peer whose stalls are a quarter as long, since nodes that share a disk stall alike.
The first version took the idle time between two writes of a disk that was slow all along for a gap between stalls, and kept the lead from it for too long once it was well. A gap now needs a quick write in it.

## Result

Three nodes at 2,250 jobs/s with their data in memory, and a preloaded library that stalls one node's calls. One run each; the two changes were not measured apart.

| Enqueue p50 / p99 / max, ms | Calm | 2 s stalls every 10 s |
|---|---|---|
| 18101d19 | 2 / 6 / 14 | 2 / 261 / 578 |
| 6dc3f893 | 2.0 / 5.4 / 10 | 1.9 / 5.4 / 29 |

That window begins after two stalls. For the first ones, `HandoverTest` holds the longest gap between commits under 150 ms, and `SlowLeaderDiskTest` an enqueue under 50.

A stall that lasts still stops the reads of a backlog, and new jobs once 64 MB wait for the disk. The leader then hands over at once.

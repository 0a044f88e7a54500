# Electing a leader on slow disks

## The problem

One disk of three took 4 s a sync, and another node died. Its shard had no leader for as long as the disk was slow, in three runs of three, though the other shards went on committing with the same two nodes.
With two such disks no node had to die: the leaders handed over, and nobody was elected.

A vote is sent once it is on disk. The candidate waited at most 3.2 s, and then asked for pre-votes again. That threw away its tally, and the slow voter granted the pre-vote at once, as it needs no write. So the term rose while each vote was being written.

## Options

- **No cap on the doubling.** It would end some time, after about six wasted terms at 4 s, and leave long timers behind for the next fault. Not built.
- **The voter says "I am writing", and the candidate waits.** That needs a message, and a second rule for a disk that never finishes. Not built.
- **Let no timer end a candidacy.** Built. A candidate keeps counting its votes while it asks for pre-votes, and a replica gives no pre-vote while its last vote or term is unwritten.
  A new term then needs a majority that has nothing left to say about the present one. A hung disk refuses for ever, which is right, as it could not vote either. No constant was added.

A voter's own wait now also starts when its vote leaves, and not when it was asked.

On real nodes, one run each: with one slow disk and a dead node the shard had no leader for 14 s, where its commits take 12. With two slow disks no shard lost its leader.

## Handing over

A leader with a slow disk gave up its group to any quicker peer. If every majority has a slow disk, that speeds up no commit, and costs two slow writes with no leader.
It now hands over for its disk only if a majority is much quicker. The optional handovers, as to the preferred node, wait until a majority writes within the 400 ms that a handover is given.

My first test slowed both disks in the same instant, and one seed of eight still handed over: the leader's own lag passes 100 ms before a heartbeat brings the follower's. That costs one election, which now ends. I left it, since closing the gap would delay every useful handover by a heartbeat.
A disk whose times vary widely can also seem four times as slow as its like for a moment, with the same cost.

## The deputy

Followers used to stand in random order, so one neighbour often won both of a lost node's shards, and then handed one to its deputy. The deputy now stands with no jitter, and the others one heartbeat later.
If the deputy is lost too, that costs 80 ms.

# Some order keys resumed 8 s after others

Explained, and now in the manual. **Found by** the [outside check](../outside-check.md), after it had killed every node on a machine short of CPU.

**To repeat it,** the same load and its three nodes ran on two cores, with seven such kills. On six cores, with six kills, no free key waited over 1.7 s once the nodes were ready.

| Priority of the key's next job | Turns | Waited over 4.5 s | Longest |
|---|---|---|---|
| High | 779 | 1 | 6.6 s |
| Normal | 4,838 | 4 | 5.1 s |
| Low | 769 | 6 | 8.1 s |

**Cause.** The three longest waits were of one type in one queue, and each of those keys had a `low` job at its front. The kill mattered only in leaving cold nodes, whose pollers then took as few as 4 of that queue's jobs a second.
Some thirty higher jobs of the type started meanwhile, and a low one gets one start in 21. All three then came in one poll.

The shorter waits were not traced one by one. They fit a lease of 4 s, with its half second of grace, that was recorded and never reached its worker. The shard cannot tell that from a running job, so the key must wait.

**Wrong guesses.** A new leader's walk of the lines might have been slow, but those keys had each run two jobs since the restart. A crash suspect waits for up to 8 s, but that takes six losses, and these jobs had only just got their turns.

**Not changed.** A front job could inherit the priority of those behind it. But its priority is its lane, from the disk to the dispatcher, and what is behind it may be on disk.

**Check.** `chaos` fails if a free key waits over a calm second, or over a lease and 2 s after a fault.

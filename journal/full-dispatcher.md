# More records than a dispatcher has room for

The turns of sessions described here went when [one session came to serve all queues](many-names.md).

A dispatcher pays for a record of each worker, each type, and each pair of queue and shard (a session). Whoever came first kept theirs. The simulator gives
dispatchers as little as 64 KB, and there some jobs waited for ever. The first response was a condition in the guarantees, "well over 2 KB for each busy pair", and an
excuse in the simulator. That narrowed two promises which have no such condition, so both are gone.

| Option | Why not, or what it costs |
|---|---|
| Refuse to start with too little memory | The need depends on queues and shards that come later |
| Keep a line of those refused | The line grows without bound, which is the same problem |
| Evict the least recently used | All are in use when all have backlogs, and a newcomer that is always admitted evicts others before they have run a job |
| Take turns, remembering nothing of the refused | Built. Waits grow with the crowd |

These were weighed on paper.

## How turns work

Each kind has a budget: workers first, then sessions, then types, since a later kind is useless without the earlier. Each leaves some for those after it, and lends what it does not use.

One that is refused asks again. A hand goes round the tenants in search of one that has had its turn, and each newcomer may move it only by its part of a
lap. Otherwise those that ask first in each period would take every vacancy. A tenant with leases cannot be forgotten, so it is given no more jobs and goes when they end.
At most half are leaving at once, as leases may last for hours.

Three things had to survive an eviction:

- **A rate limit.** A type stays while its next start would be too soon.
- **The fence against a deposed leader,** which was the session's round. The shard's newest term is now kept for a while.
- **Older relays.** "Ask later" is a `Reopen` with its round inverted, which they ignore. A newer relay asks again only while it has jobs, so quiet shards do not compete.

## Evidence

`CrowdingTest` gives a dispatcher 64,000 bytes. Among 300 quiet shards each of 600 jobs is offered within a second. With 150 backlogged shards, 150 backlogged types, or
60 queues whose workers do not all fit, every one is served and the bound holds. The simulator holds its smallest dispatchers to the one second with three queues.
With 7 or 19 busy queues in 64 KB, offers under load took up to 3.5 s (seeds 7604067 and 7504823), so promise 5 names memory as a condition.

Shorter turns do not cure that. In 150 calm runs with such queues, 139 of some 4,000 offers took over a second. Keeping a session until the work that it named was pulled made it
160; also evicting idle ones at once, 123; and busy turns of 100 ms, 75. None was kept.

What remains: if every session that fits is held by a long lease, a job of another shard waits for one of those leases to end. That takes about 2,000 busy pairs
at the smallest memory that a node accepts.

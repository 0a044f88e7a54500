# New jobs passed their type's backlog, and large polls got few jobs

**Found by** an independent, model-run check of what clients recorded.

**How it showed.** With no fault, on three nodes, about 30% of some queues' starts went to jobs under 2 s old, past a backlog of 15 s or more.
The manual says that a type's jobs start "roughly in the order in which they fell due". Only an order key is a guarantee.

**Cause.** A pull ends a shard's hold on fresh jobs, and [a type that has run dry does not repeat the hold](../relay.md#a-pause-is-not-a-backlog). That is meant for a type that waits only for pulls.
But a worker that polls for ten jobs and then pauses also empties a window of eight. Shards then pushed their fresh jobs, which stood in line as they arrived.
The window never grew, since jobs that sat for 200 ms shrank it even when the next poll took them all. So a poll for 200 got 17. 18101d19 has the same rule for holds.

**Fix.** The hold is repeated if the last job sat for over 200 ms. A window that has run dry grows, however long its jobs sat.

| In 20 s, with 330 ms between polls | Polls for 10: starts | Of which new | Polls for 200: starts | Of which new |
|---|---|---|---|---|
| Before | 587 | 184 | 1,016 | 363 |
| The hold alone | 495 | 4 | 542 | 4 |
| The hold and the window | 568 | 4 | 10,527 | 4 |

These are one seed of the dispatcher's model. On real nodes, one run each of six queues had 287 new jobs in 2,077 starts before, and none in 2,709 after. In the second run one queue polled for 50.

**Wrong guesses.** The first was that jobs without IDs lie in few shards. A queue with random IDs showed the same.
Repeating the hold whenever the backlog is over a second old also restored the order, but polls for ten then got eight, and it would hold the types that do wait for pulls.

**Cost.** A type that is taken in bursts buffers more jobs, within the same limit on memory. The effect at 45,000 jobs/s was not timed.

**Test.** `DueOrderTest`. Its two tests of polls failed before.

**Open: shards-take-turns-whatever-their-age.** Where the backlog lies in only some shards, newer jobs in the others pass it. A lone Java client can cause that, as it stays with two shards for up to 10 s or a megabyte.
The two tests whose names end in `InAnotherShard` are expected to fail, and give the same counts at 18101d19.

- `Backlog.open` pulls from shards in turn, and one with older jobs gets just one extra pull. Jobs that were 30 s newer took 288 of 580 starts.
- A shard with nothing waiting pushes its fresh jobs until the window overflows, and the pull that empties it ends that hold. New jobs took 196 of 588 starts.

A fix would pull from the oldest shard first and hold the others. That needs their ages, where a lane now keeps only bits for each shard, and it must not confine a drain to one disk.

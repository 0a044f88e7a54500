# On a node that was short of CPU, healthy jobs that fell behind stayed behind

**Found by** an hour's brownout on 25 two-core servers, at 3c76bc47f.

**How it showed.** When a zone came back, healthy jobs waited up to 32 s, although enqueues took under 0.7 s again after the first 12.
One node had come to lead seven shards, and then five. Its log thread ran for 0.3 s of each second and waited for a core for 0.6. The waits ended when it handed the last of them over.

**Cause.** Pulls, credit, outcomes and the results of reads share one line in the log's loop, behind enqueues. That line was meant to get half of a full thread. But it was put off for one round, and then had at most 3 ms, however long a round took.
A pull goes through the line up to six times. Late credit leaves fresh jobs in the log too, and they then need pulls of their own.

The real servers did not measure that line, so this is inferred for them. On local nodes it held 2,000 events, and a pull took 6 s. The simulator cannot show it, as it has no such loop and its work takes no time.

**Fix** (f2646ff21). A turn may last as long as the one before it was put off, up to 30 ms. So longer turns need two long rounds in a row.

**Gain.** Three nodes ran the jobs of `failover.json` at scale 0.2 on six cores, each told that it had two. The slowdown began at 12 s. From 23 s their three log threads shared one core with four busy loops, and at 26 s one node was killed.
The figures are for 25 to 48 s, on three seeds, alternately. No job was lost.

| Seconds | Before | After |
|---|---|---|
| Longest healthy wait | 11.3, 24.4, 27.4 | 6.4, 5.0, 7.9 |
| Healthy wait, p99 | 8.2, 20.1, 24.5 | 4.6, 2.5, 3.7 |
| Enqueue, p99 | 2.1, 3.1, 6.9 | 4.6, 2.2, 3.6 |

Before, the waits of the last two seeds grew until the busy loops ended. After, most of a wait is its enqueue. On the first seed enqueues then stayed about 5 s behind, where the old build had recovered after 17 s.

**Cost.** In the drain after a slowdown, at scale 0.3 with no busy loops, the enqueue p99 was 43 and 155 ms before, and 48 and 92 after. Two pairs cannot show a small cost, and full scale was not timed.

**Wrong guesses.** That the drain's meter held the pulls: they spent under a second there. That a lane over 2 s old loses its prompt reads: prompt pulls took as long as the others. The window of pulls filled only once the line was slow.

**A method that failed.** At first we put one whole node on a core with two busy loops. The longest waits were 29, 2.3, 2.1, 13, 2.2 and 27 s before, and 3.0, 3.1, 9.4 and 18 s after.
They depended on which node inherited the shard, and six of those runs were void on shared cores. The waits of the first began with the slowdown, before any fault.

**Left.** In the runs of 13 and 18 s, few pulls reached the log until the busy loops ended. So a starved dispatcher seems to hold healthy types back as well. That is not traced.
A healthy backlog also still takes a pull for each type and shard, mostly for one to four jobs.

**Test.** `UrgentFirstTest.drainingGetsLongerTurnsOnceRoundsStayLong`, which failed before.

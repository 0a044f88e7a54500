# Taking work off a slow node

[room.md](room.md) has replaced these rules. The probes and the shards' number remain.

## The problem

Every producer that gives its own IDs enqueues to every shard, so one slow node in thirty is 3% of all jobs, and sets the 99th percentile. On 30 virtual machines four nodes had 86% of the slow enqueues, and all four
were losing CPU to neighbours. Ten clusters of three on the same machines did better, and nothing moved work.

## What is measured

- **Lag** is the time of an empty message along a worker's path: an I/O thread, the dispatcher's thread and the main one. It counts from when the message was due, at random moments, so a process that a CPU quota freezes shows it too.
  Late ticks would not do, as the state machine's thread is woken promptly on a starved node ([slow-nodes.md](slow-nodes.md)).
- **Commit time** also covers a slow disk or link, but a leader with two slow followers looks slow itself.

Only the comparison with the median counts. Where all nodes are busy, moving work gains nothing.

## The thresholds

Thirty servers of four cores, 67,500 small jobs a second, and one warm 15 s window each. In every run one or two machines lost 1.5 to 2 of their cores to neighbours. Other changes to the hot path landed between the rows.

| Design | Enqueue p50, p99, ms | Server cores a node |
|---|---|---|
| Ten clusters of three | 10.2, 29 | 0.88 |
| One shard a node; slow at three times the median for 2.5 s in a row | 13.4, 50 | 0.85 |
| Three shards a node, likewise | 15.2, 54 | 0.94 |
| The same, on a later build | 18.0, 76 | 0.95 |
| **Two shards a node; twice the median; a good second undoes only half a bad one** | 10.7, 27 | 0.90 |

I had guessed that a slow node would stand far out. Logging every node's figures showed a median commit of 7 ms and a median lag of 1 ms, against 12 to 19 ms and 3 to 5 ms at the worst node, with a good second now and then.
So the first rule fired after 20 s or never.

## Two shards a node

With one, a relieved node's follower leads twice its share. Each further shard a node cost about 5% more CPU at this load, as entries get smaller. Two halve the piece. Three nodes keep one each: that is even already, and it is the size at which CPU a job matters most.

Splitting in half leaves shards of two sizes, which cannot always be shared out evenly: with three a node the busiest leader had up to 1.38 times its share between 4 and 50 nodes. So when nothing else is left to do,
a leader with over 1.15 times its share has its widest shard split. The worst is then 1.15.

## Not flapping

A relieved node has little to do, and so looks well even if its quota or its neighbour is still there. It gets its work back on trial after 30 s, and waits twice as long after each relapse.

On three machines near the limit of their network, relieving one sent the other two to 186 MB/s, and enqueues took seconds. Their lag hardly rose, and my first guard looked only at that. A node now gets its work back at once
if the others' median is worse than its own figures were when it was relieved, and keeps it for a while.

On 48 machines at 450,000 jobs a second, relief fed itself. Each node that took over a shard slowed down, and nine were relieved within ten seconds, leaving some others with commits of 100 to 200 ms.
Where the median is itself past the harmless level, a node must now be four times as bad.

That treated the symptom. A node's two shards go to two others, and two swamped nodes of 48 do not move the median, so the guard above never fired and the takers were relieved in their turn.
The control group now remembers each node's share of all work when it relieves one. A node whose share has since grown by 15% is not relieved. If it is behind and worse off than the first was, the first gets its work back.

Thirty machines at the edge of their capacity showed two more faults. One relief failed, and six other nodes were relieved in the next four seconds, as all were near their limit. I first barred only nodes that did better than the swamped one had.
But the figures of a node that has fallen behind grow without end, and among 63 nodes at 360,000 to 450,000 jobs a second, twelve were still relieved in 22 s. A failed relief now bars every other for 30 s, and each relief has 5 s to show its effect before the next. That last version was not run on real machines.

When the nodes came back, 33 of the 60 shards changed leaders, since the search for a lighter node went depth first and took the first chain that it found. It now tries short chains first.

Among 1,008 new processes, each dispatcher in turn lagged while its code was compiled, was marked slow, and passed the queue to another as cold. Twelve nodes were relieved in 22 s, and jobs waited 34 s.
A node is now not judged in its first 20 s of a role, and the fifth that may be relieved is of the nodes at work. The longest wait was then 1.2 s. The first run also began while nodes were still starting, so not all of the gain is this change's.

## Generated IDs

A client that makes its own IDs can avoid a slow shard sooner than the cluster can. It keeps two home shards and leaves the slower. Homes also change every megabyte or 10 s, or one bulk producer would fill two shards' disks and feed two dispatchers.
Finding an ID for a shard takes as many hashes as there are shards, so only its last digits are drawn again. The workloads give their own IDs, and no figure here depends on this.

## Probes before a trial

A node behind a slow link does not lag, and once relieved it commits nothing. So it looked well, got its work back after 30 s, and hurt a third of the jobs until it was relieved again.
It now times a round trip to up to four peers, twenty times a second, and reports the best peer's mean as its commit time. The rule that relieved it then keeps it so, with no new threshold.

| One node of three is 60 ms away, in simulation (`FarNodeTest`); the 70 s after its relief | Enqueues over 30 ms, of 10,500 | p99 |
|---|---|---|
| Trials | 266 | 61 ms |
| Probes | 0 | 2 ms |

Probes do not touch the disk, and were not tried on a link that loses packets. A node that is slow only at work is still found by a trial.

## Small machines have no room for it

On 27 two-core servers at 45,000 jobs a second, whose neighbours stole up to half their cores, 29 nodes were relieved in eight minutes, and 15 got their work back within 6 s. Seconds of delay came with each bout, though the stolen cores may have caused some of them.
A relief gives two nodes half as much again to do, and the thresholds above came from machines that had that to spare.

A node is now relieved within four seconds only at eight times the median and over 25 ms. A milder harm must last 30 s. Each failed relief doubles the time for which the next is barred, and no node is relieved beside a silent or relieved neighbour: that once left one node with all six shards of its team.
These numbers were chosen by judgement, and a second run with them had 4 reliefs.

## Reliefs that were taken back at once

On 27 two-core machines whose neighbours stole up to half their cores, 10 of 15 reliefs in five minutes were taken back within 8 s, most of them within 3. Each cost two hand-overs and helped nobody.
By reading, a taker was judged by one heartbeat against one heartbeat of the relieved node, and at once if it had lagged mildly before. So the jolt of the hand-over itself undid it.

Both sides now go by their mean while behind, and a taker is not judged in its first 3.5 s. A unit test shows the case. **It has not been run on real machines.**
A node whose cores are stolen still looks well once it is idle, and so fails a trial after 30 s, then 60 and so on. The share of stolen time in `/proc/stat` might spare those trials, and was not tried.

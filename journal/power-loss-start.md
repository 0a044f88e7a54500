# Why service took so long to return after a power cut

## The problem

After every node lost power for 2 s, service took 14 s to return on separate machines, and then stalled for 7 s more. The aim is 5 s from the cut, which leaves 3 s to start.

## Where the time goes

Three nodes of 4 GB on one busy 32-core machine took 9,600 jobs/s of 5 KB until their write-ahead logs had reached 1 GB. All were killed, their files were dropped from the page cache, and they were started
2 s later. That is not a true power cut, and other work kept the machine's load between 20 and 55, so the figures show proportions only.

| Step | Time |
|---|---|
| The launcher's first JVM, which works out the flags | 0.5 s |
| ZGC commits the initial heap of 2 GB | 1.0 to 1.5 s |
| Loading classes, and opening the ports and the index | 1.4 s |
| Reading the write-ahead log | 3 s for each GB, and a log may have 2 |
| Peers answer, elections, clients return | 0.6 s |

The guess was the wait for peers and the elections. They were among the least of it.

## What was changed

Recovery read every segment, though under a healthy load nearly all hold only checkpointed entries. Each segment opens with every group's last index and checkpoint, so a few small reads show how far back
the log is needed. Recovery now starts there, less a sixteenth of the log for followers that are a little behind. The estimate is not trusted: if what was read is damaged, or does not reach some group's checkpoint, all of it is read.
Skipping a segment is then the same as having reused it, which the log may do at any time.

With each node held to four cores after its restart, in alternate runs:

| Commit | First job saved, from the cut | Enqueues within 100 ms | Backlog gone | Longest later gap between saves |
|---|---|---|---|---|
| ff5f4c3 | 9.4 s, 10.0 s | 11.2 s, 12.6 s | 11.9 s, 13.8 s | 0.3 s |
| aa9cc65 | 7.3 s, 6.8 s | 10.4 s, 9.4 s | 13.4 s, 12.4 s | 0.3 s |

The gap is sampled every 250 ms, so 0.3 s means none. Without the limit of four cores, the first save came at 9.1 s and 8.1 s before this change, and at 6.3 s after it.

## Starting sooner

`scripts/power-cut` repeats that run through the launcher. One node with a log of 260 MB in the page cache, on four quiet cores, took 3.7 s to listen:

| Step | Seconds |
|---|---|
| The launcher's first JVM | 0.3 |
| The JVM commits and touches 2 GB of heap | 2.0 |
| Parsing options, and the first foreign call | 0.4 |
| Unpacking RocksDB | 0.2 |
| Building the codec, and reading the node's identity | 0.3 |
| Netty, the ports and the index | 0.2 |
| The write-ahead log | 0.2 |

With an initial heap of 256 MB it was 2.1 s. So the heap now starts small, and a thread grows it once the node listens, which is while its shards wait for peers and elect leaders. The rehearsal starts then too, and the codec is built beside the unpacking.

I first grew the heap from the first line of `main`, to hide it behind the start. That gained nothing: three nodes listened 3.9 to 4.2 s after their start, against 3.7 to 4.0 before, and in a profiled run the other steps took up to three times as long beside it.

After listening, 1.2 s pass until every shard saves jobs: about 0.6 s for peers' answers and elections, and the rest for clients' back-off and cold code.

With 9,000 jobs/s of 5 KB, four cores a node and one disk for all, in one run each, in seconds from the cut:

| Commit | All listen | Every shard saves jobs | The held-back jobs are saved |
|---|---|---|---|
| e6d4816a | 6.8 | 8.0 | 11 |
| 97b7328d | 5.0 | 6.6 | 10 |

Neither had a second stall. Beside two other clusters on the same disk 97b7328d took 8.0 s, and while the host stole about a sixth of the CPU or more, 13.6 and 13.8 s with nearly the same code.

## What is left

**The aim is missed.** The cut, 3 s to listen and 1.5 s to serve pass it. The second stall did not appear here at either commit, so nothing shows that it is gone. It was seen on separate machines, after one node had returned with an empty disk.
Jobs that stay unfinished pin up to half of the log, and that part is still read.

| Tried or weighed | Outcome |
|---|---|
| A class archive for the launcher's JVM | 0.1 s less. Not kept |
| That archive for the node's JVM | No change, as it does not fit that JVM's flags |
| No pre-touching of the heap | 0.25 s less. Not kept, since the node would pay it under load |

# Draining on a disk that something else has filled

## The problem

Outcomes are written to the write-ahead log, which overwrites its own files and so needs no new room. But it is a ring: to reuse its oldest
segment, the jobs still unfinished there must be spilled. The quota keeps room for that only on paper. The simulator's full disks had always
emptied again within five seconds. With a fault that keeps them full until every job has finished, 58 of 100 seeds never drained.

## Options

| Option | Result |
|---|---|
| A ballast file as large as the unspilled jobs | Not built. It would write up to 1 GB of noise just as a brownout begins, and Java cannot reserve without writing |
| Copy live jobs forward within the log | Not built. Every position that the store holds would move, and a lap would copy 1 GB to gain 64 MB |
| Delete one idle log file whenever a spill is blocked | 18 of 100 seeds still stalled. By the time the ring asks, outcomes have used the idle files |
| **Ballast for one segment, repaid by the segment that it frees** | None of 100, and 8 of 1,500 with other faults mixed in, for the reasons below. With those fixed, none of 8,000 |

A spill of the oldest segment takes no more than that segment, which is then deleted instead of reused. So the ring shrinks as the spill
files grow, down to four files. The ring must pay ahead, or outcomes reuse the freed segment before the next measurement shows the debt. It must
also age one segment at a time, or one shard spends the room on younger jobs and frees nothing.

The ballast used to go as soon as space was short, and a program that was still writing took it. It now goes only when a write
is waiting and free space has stopped falling.

## What else the fault found

- A split's child imported only while it had room, even after its parent had stopped serving the range. Those jobs could then never drain, and
  enqueues there hung instead of being refused. The last pass now uses the reserve. Two calm seeds had shown this as a late offer.
- A node whose identity file lagged behind its map rewrote it at start-up, and so could not start on a full disk.
- The model kept a wiped disk full. A node with no data and no room cannot start, and its peers rightly wait for it.

## Second design: room that never lies free

Seven seeds in 200,000 still did not drain, and the fault spared any disk that was nearly full already. A weather of full disks, chosen with `--weather`,
made it 2 in 3,000 once no disk with a ballast was spared. We had blamed the size of the ballast: a log at its minimum of four files can give nothing back,
so it needs room for four segments, not one.

That is true, and **a larger ballast alone changed nothing: 3 in 3,000.** The traces showed the other program still writing, for half a second, when the ballast
was deleted. "Free space has stopped falling" cannot be seen on a disk that has none. So we made the fault as bad as it can be: on a third of the disks the program takes
every free byte every 20 ms until all jobs are done, on a third it does so for a second, and it spares only a node with no data at all.

| Design | Seeds of that weather that never drained |
|---|---|
| The first | 957 of 1,500 |
| Writes draw on the ballast as they fail, and deleted files are renamed into it | 4 of 3,000 |
| And a full follower declines new jobs | 1 of 4,000, in which the model kept an empty node's disk full |
| With the model mended | 0 of 8,000 |

Two of the four were that error of the model too.

### Why it drains

Let room be the free space plus the ballast. The log can be emptied of jobs while

    room + (the log's size - four segments) >= the bytes of the jobs in the log + room for the index

The ballast is four segments and the index's room, so this holds with no byte free, whatever the log contains. Then:

- **Another program cannot lower it.** Room passes from one of the node's files to the next, within one disk task. This removed three heuristics about when to let the ballast go.
- **A spill leaves it as it is,** and the log deletes a segment whenever room is below the ballast's size. Only a spill of the oldest segment may use the last segment's worth.
- **New jobs would lower it, so they stay out.** Leaders admit none without a majority's room, but a follower in the minority used to take them anyway, until its log could not
  record a vote. In seed 5026907 two such nodes had the longest logs, so after a restart only they could be elected. Such a follower now stops at the first entry with jobs, keeps learning
  of finished ones by catch-up, and rejoins when what it lacks has finished or fits. An entry that stays uncommitted for 300 ms is taken after all, or a leader's last admissions could block the outcomes behind them.

### Options not built

- `fallocate` in place of renaming. It leaves a moment in which the room is free, and reserves nothing on ZFS.
- A follower that votes for jobs whose payloads it lacks. It would drain a shard whose second copy was lost while all disks are full, but a replica would no longer be a copy.

One later seed in about 60,000 (7605839) did not drain. The ballast adopted no file under 4 KB, so the other program got those: a count showed 180,048 bytes lost, of a ballast of 174,762.
Such a file is now deleted and its room taken back in one task.

## The index

That left RocksDB, which flushes and compacts in its own time in room that must lie free, and the status that every failure adds. The simulator's index needs no upkeep,
and its errors have eight characters. So we ran real nodes, and made every job fail with a stack trace of 2,000 (`scripts/full-disk ... failing`).

| Seen | Cause | Change |
|---|---|---|
| Two leaders in turn stopped, after 13,760 failures | An entry's size counted jobs but not statuses. This had nothing to do with a full disk | Statuses fill an entry too |
| A full node never recorded the last failures (`DiskSpaceTest`) | The quota kept 64 bytes a job, and a status with such an error takes over 4,000 | It keeps 160, and while it refuses jobs an error becomes `[no room]` |
| The same, for some sizes of disk | A flushed status left the accounts at once, and reached the measured size up to 250 ms later. Meanwhile there seemed to be room for errors | It counts until the next measurement |
| All jobs had finished, and no file was freed in 150 s | RocksDB had stopped writes for a compaction that wanted 1.4 GB, with 348 MB free | Its stalls are off. We wait only while compaction works, and reopen it to try again, as it asks for room for input that is by now garbage |
| Then one node stayed full for long after the drain | Its compaction really did not fit | What errors add to the index counts twice |

The index's two reserve files went into the ballast. Released, they had lain free for the other program. With little room RocksDB now flushes only within a write, which the ballast backs.

### What still cannot be promised

The room for statuses lies free, so another program can take it. In one such run calls stopped after 142,000 failures, and went on when space came back.

- Holding that room in the ballast would write 160 bytes of noise a job: 3% more for jobs of 5 KB, and double for the smallest.
- Not recording a failure would retry it at once, against a service that is already failing.
- Holding back first attempts would let one failing type stop the others.

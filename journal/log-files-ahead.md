# What holds up the log's writer

## The problem

`brownout.json` missed its enqueue p99 at scale 1. A trace of 18101d19 showed that 83 to 100% of a stall's slowest enqueues had met a write of the log of over 6 ms, but not which call blocked.
The writer also created, cleared, filled and unlinked files, and synced their folder, so those were the suspects.

## The measurement

`scripts/disk-calls` times every call on a node's files, and says what ran beside the writer's slow ones. The workload was `brownout-short.json` with one total stall of 25 s, at scale 1, on an idle
32-core virtual machine with ext4, no journal and `discard`. The code was 11dcdbf4. The host spoilt the first of three runs. Figures are for three nodes together.

| Through the page cache, two runs | Calm | Stall, 23 s | Recovery, 22 s |
|---|---|---|---|
| Enqueue p99, ms | 12.6, 14.8 | 23.1, 21.6 | 22.1, 22.0 |
| `fdatasync` of a segment: median, ms | 0.32, 0.36 | 0.50, 0.49 | 0.62, 0.63 |
| Its p99 | 1.4, 1.5 | 2.5, 2.4 | 3.9, 3.1 |
| Time in those of 5 ms or more, ms | 7, 153 | 242, 131 | 571, 689 |
| Time in `pwrite`s of 5 ms or more | 0 | 23, 0 | 359, 157 |
| The writers' CPU, ms a second | 367, 384 | 545, 542 | 941, 699 |

So the guess was wrong. **The calls that block are the sync and the write themselves**, and in nine tenths of that time no other call of the nodes was slow: it is the device, or the kernel finding new pages.
Creating and unlinking never showed. And on this machine the disk was slow for under 0.4% of a stall, too little to set its p99. The earlier trace came from a machine with a slower disk.
What is left in a stall is [the log's thread](#the-logs-thread).

## What the disk gives

Three writers of 300 KB every 2.2 ms, in C, on a shared machine of the same kind. One run each.

| Writes | Median, ms | p99 | CPU a write, µs |
|---|---|---|---|
| Cached, to new files | 0.66 | 1.3 | 300 |
| The same after `fallocate`; after `ftruncate` | 0.70; 0.76 | 3.0; 2.5 | 272; 290 |
| Cached, over old blocks whose pages have gone | 0.60 | 1.2 | 237 |
| **Cached, over old blocks and pages** | **0.41** | **0.7** | **166** |
| Direct, to new files | 0.50 | 1.4 | 151 |
| Direct, over old blocks: the floor | 0.35 | 0.65 | 96 |
| The same with `O_DSYNC` for the sync | 0.45 | 0.9 | 123 |
| Direct and new, while 380 MB/s are freed 16 MB at a time | 0.51 | 3.6 | |
| The same, 1 MB at a time | 0.60 | 1.5 | |

## What was tried

| Option | Result | |
|---|---|---|
| Always write growing files past the cache | The writers' CPU in the recovery halved, and one run had a p99 of 18.8 ms there. But the drain then read 160 to 215 MB/s from the device, and in two runs of three that slowed down, with p99s of 54 and 340 ms | No. The device's bytes are scarcer than the CPU |
| Write past the cache in calm too | It would save 70 µs a write, or 2 µs a job. Retries and delayed jobs would be read from the device, and the cache would have to refill just as a stall begins | Not built |
| Preallocate new files | No gain above | No |
| Make the next file ready a segment ahead, on another thread (`FileChores`) | One write in about 55 had carried one or two more syncs. Not timed alone | Yes |
| Give emptied kept segments back to the log | Each saves a discard, and turns the first row above into the fourth. It helps only while a backlog both drains and is fed, as in a long slowdown; a short recovery frees its segments at the end | Yes |
| Free the rest an eighth at a time | The last two rows above | Yes |

Chores are one queue, in order, because files must leave the log oldest first. The writer does those that it has had to wait for, so a slow helper costs time and nothing else.
A flag on each file was the first design. A late helper could then have cleared a segment that was already in use.

In calm the writer is within 1.7 times of the floor's CPU, and in a stall within 3 times. Its cost is mostly for each write and not for each byte: Java's share, two checksums and a copy, is a twentieth.

## The log's thread

A watchdog took the stack of each round of over 3 ms, at scale 0.6 on twelve cores, at 8e008d4f. In a stall of 22 s, three nodes had 107 such rounds, of up to 10 ms and 473 ms of CPU in all.
Taking in a spill was half of that. Two thirds of it is the leader's visit to the lane of each of some 3,000 types, all of them cache misses.
In the recovery the long rounds were plain work, and spent two fifths of their time waiting for a core.

A lane that already has older cold jobs now only drops its list, with no look at the jobs. In one more run the visits took 60 ms where they had taken 132, and all of taking in 171 against 242. The longest round was still 9 ms,
and that run's p99 was worse (24 ms against 15) on a busier machine. Doing the visits in slices would end the pause, but every use of a lane would have to allow for jobs that have already gone cold. It is not built.

## Where it stands

One run of the same workload on the idle machine at 0cf6099f. It has the changes to files above, and also new threads, codecs and pacing, which are most of the gain.

| | Calm | Stall | Recovery |
|---|---|---|---|
| Enqueue p99, ms | 10.4 | 12.6 | 14.0 |
| Time in syncs of 5 ms or more, ms | 17 | 229 | 173 |
| The writers' CPU, ms a second | 477 | 671 | 699 |

The writers' CPU did not fall: three nodes now make 2,100 to 2,300 syncs a second, where they made 1,700. At about 250 µs each, fewer syncs are the way to less. At scale 0.6 a node made 350 a second, and the writers took 10 µs a job, calm or stalled.

## Pages ahead of the writer

A later trace, of 18d105af, found two faults. On a virtual machine's fresh memory the writer's copy took 3.6 ns a byte, against 1.0 later. And the log answered slow pages by writing past the cache,
so that the drain read up to 208 MB/s from a disk that was already the limit.

**This was built in aa54343d, and taken out again as [a patch](log-files-ahead-allocated.patch).** It showed no gain, and [the disk was slower in most runs with it](figures-at-a445ebd8.md#a-suspect-segments-allocated-ahead). On small machines its thread also took 0.1 to 0.2 of a core.

In it the thread that creates a segment's file also allocates it and reads it through. An allocated file reads as zeros with no help from the disk, so that only fills the page cache. The reading is no chore, and the writer never waits for it.
The bypass for slow pages went with it, came back with its removal, and [is now gone](owing-early.md#the-page-cache).

One writer in C, with a sync after each 300 KB, on ext4 and Linux 6.18. Each cell has two runs of 40 segments, in µs a write.

| The file is made ready by | The helper's CPU | The writer's copy | Its CPU in the sync | Its whole time |
|---|---|---|---|---|
| Nothing | 0 | 455, 236 | 147, 114 | 1,238, 784 |
| `fallocate` | 1, 0 | 420, 217 | 136, 107 | 1,162, 765 |
| That and `POSIX_FADV_WILLNEED`, as in the prototype | 449, 238 | 146, 120 | 188, 168 | 970, 780 |
| **That and `pread`** | 353, 217 | 88, 62 | 131, 109 | 785, 595 |
| That and a mapping with huge pages | 566, 372 | 97, 74 | 144, 112 | 853, 616 |

We expected the advice to win, as it copies nothing. We suppose that it loses by making small pages, where read-ahead makes large ones.

**No gain was shown in a whole run.** In the one pair of `brownout.json`, the change ran first on a fresh machine and failed at an enqueue p99 of 55 ms, and its parent then passed at 22.
A small synced write beside them had a p99 of 25 to 31 ms in the first run's stall and recovery, and of 3 and 16 in the second's. The CPU of the calm phases was the same.
Later runs [suggest that it may do harm](figures-at-a445ebd8.md#a-suspect-segments-allocated-ahead).

**The other bypass stays.** [Removing all of `CacheUse`](log-files-ahead-no-bypass.patch) took the peers' driver flat out from 199,000 jobs/s to 162,000, and from 38 µs a job to 44, in one run each. That bypass begins at 400 MB/s a node, three times the main job's.

An allocation that does not fit is cut back to nothing, and spends no ballast. `scripts/full-disk` gave no wrong answer with `jobs` or `program`.
The simulator's drives allocate on every node but one. Other tests' drives do so only when asked. With allocation on, three of those no longer reach the state that they set up by counting bytes:
`WalTest`'s full disk has a segment more, `SalvageTest`'s node has 75 KB left where it should have none, and `LeaseCountsTest`'s first node fills first and gives up the lead.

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

## What cannot be promised

A program that takes every byte the moment it is freed still wins. Each failed attempt adds a status, so the state to record grows
with the backlog, and RocksDB cannot overwrite in place: room reserved for it must be released before it can be used.
Only a file system of the node's own rules that out.

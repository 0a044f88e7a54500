# Huge pages for code and for ZGC's heap

## The problem

The state machines' time is [cache misses](cache-misses.md), spread thinly over hundreds of lines. In a virtual machine each miss on a small page is also a walk of two page tables.
G1 with huge pages saved 12 to 19%, and 17% in a new run, but its pauses were 3 to 16 ms. ZGC's heap is shared memory, and Linux by default gives that no huge pages, whatever the JVM asks.

## What was measured

The three nodes of one run, with different settings, at 22,500 jobs/s on a busy 32-core machine. Each cell is one node's µs in user mode for each job of the cluster: all threads but compilers and collectors, then the log's thread alone.
The settings changed places between runs.

| Run | Small pages | Huge for compiled code | And for the heap |
|---|---|---|---|
| Calm | 23.3, 12.5 | 22.3, 12.0 | |
| Calm | 19.7, 10.6 | 18.7, 9.9 | 17.2, 9.5 |
| Calm, before a stall | 24.0, 12.7 | 22.7, 12.4 | 21.6, 11.0 |
| That run's recovery | 39.8, 16.1 | 37.2, 15.5 | 34.9, 14.2 |

So code gains about 5% by itself, and the heap 5 to 8% more. An earlier single try of the heap had shown nothing, and we do not know why.

## How

`-XX:+UseTransparentHugePages` covers the code. For the heap, `HeapGrowth` calls `MADV_COLLAPSE` on the process's own mapping once it has grown, which needs Linux 6.1 and no privilege. An older kernel declines, and nothing changes.

The move took 0.6 s a GB on memory that the host had already supplied, and 3 s a GB on the rest. That would slow [a cold node](cold-start.md), so it goes in pieces of 32 MB, and under eight cores it rests twenty times as long as each took.
Resting only after a wait for a core did not work: a thread that has slept is served at once, so it still took 4 to 6 s of the first 25, and the worst wait was 954 ms.
A thread that touches the 2 MB being copied waits for that copy, 1 to 6 ms. Heap that grows later stays on small pages.

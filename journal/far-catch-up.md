# Catching up over a long link

## The problem

A replica asked for one page of 2 MB at a time. From 60 ms away it filled at 65 MB/s, on a link that gives plain TCP 132.

## Options

The replica cannot ask ahead, since only the source knows where a page ends.

| Option | Against it |
|---|---|
| Larger pages | Each is applied in one round of the log's thread |
| Ask for a burst of pages | The link idles between bursts, and a burst long enough to hide that overflows the connection's queue |
| **The source keeps a window of pages on their way** | A little state at the source. An older release ignores the window, and works as before |

The window is one page for each 20 ms of the quickest of the first four round trips, up to four. A near replica thus still gets one at a time: there the limit is the two nodes' CPU and disks, which enqueues need.
A thin link looks like a long one, so each timeout halves the window.

## Result

An empty node fetched 1.5 GB at 101 MB/s from 60 ms away, against 130 for plain TCP in the same run, and at 254 MB/s from next door. That is one run, at 6ce0ffa2 before the halving was added.

Nothing slows a near catch-up further when enqueues suffer. [Rests between pages](repair-at-depth.md#rests-between-pages) were a poor trade.

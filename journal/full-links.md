# Large jobs on a full link

## The problem

100 workers of 8 slots shared 40 Mbit/s, which carries 4.7 jobs of 1 MiB a second. In 90 s the link carried 421 MiB, and 9 jobs were completed. The dispatcher filled every slot, took a connection on which no whole message had left for a second to be stuck, and closed 2,263 of them, each with a part-read job.
On nodes of 512 MB the same load used up the memory for sockets.

## Options

- **A window for each worker.** There was one, and a hundred workers of one job each are still 21 s of the link.
- **A window that follows the measured throughput.** It cannot tell one shared link from many thin ones without probing, and would starve the second. Not built.
- **A dynamic threshold for each pool,** as switches share their buffers. Built. A pool may have as much unsent as all leave free of half the memory, so a lone one gets a quarter and a new one always finds room. Workers whose jobs have waited for their link get half of that and come last.

A link now counts as moving when any 64 KiB leaves.

## The memory

The node that ran out was not the dispatcher. I had guessed at fragmentation, and cut unsent bytes into pieces of 64 KiB, but a log of the pool showed 50 to 73 MB really in use, on a node that dispatched nothing.
A worker that was reading a large job heard no whole message, suspected the dispatcher, and went through a witness, over the same full link. Nearly all chose the same one, which kept a job or two for each, outside any budget.

The client now takes part of a large message as a sign that the way is open, and a node has one budget for all that it carries to clients. What it carries from them is still bounded only for each connection, at 4 MB.

## Results

One run each, with three nodes and the load on four cores.

| | Before | After |
|---|---|---|
| Jobs completed in 90 s, of the 427 that the link carried | 9 and 14 | 273 |
| Connections closed | over 2,000 | 101 |
| Out of socket memory, or unready, on 512 MB nodes | 3 runs of 3 | No |

The dispatcher's change alone gave the first two rows, and still ran out of memory in two runs of two.
With the 5 s for a link that is known to move, the client's change, and other work on dispatch that had landed meanwhile, one more run completed 413 jobs of the 425 carried, and closed 16 connections.

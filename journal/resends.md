# The client resends to a new leader, never on a timer

## The problem

A paused or cut-off leader may cost its jobs one second, so the client has about 300 ms to notice it. But a healthy leader slows
producers by not reading their sockets, and from one connection the two look the same. A ping there waits behind the held-back jobs.

## Options

1. **Resend a batch that has had no answer for 300 ms.** Built as [a patch](resends-timer.patch). It repeats to the same leader; sending
   the copy to a follower first would add a redirect and save no bytes.
2. **Trust the transport's beats.** They come from an I/O thread, so they go on while the node's state machine is stuck, and at 300 ms
   they would cost every busy connection a timer. They stayed, at 5 seconds, to clear away dead sockets.
3. **Probe on a second connection, and resend only when told of a new leader.** After 100 ms of quiet the client fetches the map, on the
   connection that a node never stops reading. After 200 ms more it asks the other replicas who leads, every 50 ms. The jobs stay
   where they are until one of them names somebody else.

Thirty producers each handed over 4,000 random 5 KB jobs at once, on three nodes of a shared 32-core machine. One run each:

| | Time to save all | Bytes written a payload byte | Jobs run twice |
|---|---|---|---|
| Timer | 3.6 s | 6.57 | 0 |
| Probe | 2.4 s | 0.84 | 0 |

Bytes are the process's `wchar`, which leaves out `send` calls. Both are therefore floors, and the probe's is under 1. Any queue longer
than the timer makes the timer feed itself, which is the worst thing to do to a leader that is already behind.

With the third option, taking a node for silent by mistake costs a few small messages and no resend. That is what allows so short a limit.

## Under faults

Two runs of 2,000 jobs/s with given IDs, 10 producers and 50 workers, on an overloaded machine (load average 58 and 82). Each node was
paused for 2 s in turn, then one was killed. Worst times from a job's planned send:

| Fault | Enqueue | First start |
|---|---|---|
| SIGSTOP, six times | 424 to 663 ms | 440 to 1,267 ms |
| kill -9, twice | 125 and 373 ms | 126 and 618 ms |

All 96,000 jobs were saved and ran once. In the second run, jobs of the first four seconds started up to 2.4 s late, beginning before any
fault, with cold JVMs. That overlaps the first pause, and the table leaves it out.

## What turned up on the way

- **A refusal is not always "not done".** If an earlier copy got no answer, it may sit in a paused node's socket and be accepted once
  there is room. A quota refusal after such a try is reported as unknown. After a redirect it stays definite.
- **Cancel cannot be resent blindly.** The repeat would deny that the first try worked, or remove a later job with the same ID. Each try
  follows a look-up that finds the same key.
- **Batching lets one caller fail another.** A node rejects a report as a whole, so one extension of -5 ms failed a stranger's
  release in the same batch. Outcomes are now checked before they join one.
- **An idle worker never writes**, so it kept a dead socket to a node that had lost power. Probing from the client every few seconds
  would, by estimate, take a node past 2% of a core with 10,000 workers. TCP keep-alive does it in the kernel.

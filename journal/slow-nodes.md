# Telling a slow node from a lost one

## The problem

A dispatcher that was silent for 600 ms was written off, and its short leases ran again. Overloaded runs with no fault reran 0.07% to 0.4% of
their jobs, against the workloads' 0.01%, and leaders lost their majorities. We had thought that any longer wait would miss the 1.5 s within which
delivery must resume. But the worst case was already an election and then 600 ms, so counting from the node's last word allows 1.1 s for nothing.

## Measurements

`steady.json` cut to 45 s, with three nodes and the generator on four cores of a virtual machine. *Starved* is scale 0.2 beside 60 busy loops, and *overloaded*
is scale 0.7. Each figure is one run. All runs were void for generator lag, so only the counts mean anything. Other work changed the hot path between rows,
and such machines vary by a factor of two. The first two rows had leases of 10 s, which a starved worker may outlast, and the others 120 s.

| Design | Starved: reruns | majorities lost | Overloaded: reruns | majorities lost |
|---|---|---|---|---|
| 600 ms | 0.035% | 9 | 0.58% | 2 |
| 1.1 s of the node's silence; 5 s while it acknowledges entries | 0.052% | 7 | 0.013% | 1 |
| And time slows for a node whose ticks come late | 0.058%, 0, 0 | 10, 2, 2 | 0 | 0 |
| And for one whose I/O threads are behind | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| **The same, half as readily** | 0, 0 | 7, 6 | not run | not run |

The wrong guess was that a starved node would notice its own late ticks. The state machine's thread mostly sleeps, so the scheduler wakes it promptly. It is the
busy I/O threads that wait, once for over 5 s. The node now times an empty task on each of them. A thread of their own for heartbeats would do too,
but acknowledgements are on the hot path, and that would add a wake-up to each.

The fourth row had a price. A JVM that had just started looked starved, and one chaos run, with faults 5 and 15 s after a cold start, held delivery for 3.0 s and
1.7 s. With the last row, 15 single-node faults held enqueues for at most 656 ms and delivery for 1,450 ms (`chaos --seed 11`, 1,000 jobs/s, one machine of 8 cores).
Elections rerun nothing, so we took them over a slow failover.

## What went wrong on the way

- A node that could send but not hear kept its dispatcher alive for 1.6 s. Only answers now count as life, and one that has itself lost touch gets 850 ms.
- A new leader counted the silence of a node that only dispatches from its last word, though nobody had asked it anything since. The simulator's starvation
  weather, which allows no rerun, found that twice. Counting it only for a fellow replica was not enough either, as two followers have nothing to say to each other (seed 7600174).
  It now counts only for the shard's last leader.
- A dispatcher that woke after 780 ms said for one session that it had lost touch, and was written off as deaf in another before that one's word came (seed 7913501).
  The 850 ms now apply only from 100 ms after it has said so.
- Accepting outcomes from a dispatcher after its write-off was not built. It would undo the finality of `stale` ([stale.md](stale.md)), and completions
  already go straight to the shard.

## A deaf node and a new leader

Once elections took longer, a new leader needed over 1.5 s to give up on a deaf dispatcher, because it began the wait afresh. Timing it from the node's last answer to anyone
fixed that, and was wrong: a node that wakes, says that it has lost touch and stands still again was written off after 700 ms (seed 9256197 at 34e62a5). What tells the two apart is
that a deaf node goes on speaking. It is now written off once it has spoken after being asked, without answering.

# How does the dashboard forecast, and when does it call a type well?

**The problem.** A model-run trial in Chromium got wrong verdicts. Each forecast was the difference between two samples 20 s apart, so anything slower than that misled it.
Three loads ran on three real nodes of 18101d19, with the page open. Their statistics were recorded, and replayed through the new code.

| Load | Old page | New page |
|---|---|---|
| 40 MB once a minute, a third of it worked off. The disk | 2.3 to 12 minutes, or "Not filling" for half of each minute | 9 to 13 minutes from the second burst on. Before it, 2.5 to 23 |
| The same. The backlog, which cannot clear | 3 to 12 minutes, most of the time | "Not clearing" from the second burst on |
| Jobs of 40 s on two slots | "1 type stuck" for half the time, and otherwise about half the true time | "Measuring" until the second pair ends, then 8.7 down to 6 minutes |
| Senders refused at the quota | Once "clears in 2 h" | "Not clearing" |

| Option | Verdict |
|---|---|
| A longer fixed window | Not built. It would be minutes late for an incident's start and end |
| Forecasts on the server | Not built. It needs a history for each type, and `status` forecasts nothing |
| **A window that fits the series** (`level.js`) | Chosen |

The window reaches back until the fall is five times the largest step or swing, and a line is fitted through it. A fall counts only if it is twice as deep as any that was undone. For the disk, a tenth of the room always counts, since a missed warning costs more.

**What failed.** With 1.5 in place of twice, the replay forecast a clearing once, when the workers sped up. A line that began at the peak gave 27 minutes for a true 18, so it now begins midway between two steps.
A series for each of 50,000 types took 750 ms a redraw, against 59 ms for 4,000. Past 5,000 types that are behind, each goes by its queue.

**What it cannot know.** One burst looks like the only one. Forecasts know nothing from before the page was opened, though its charts [now do](history.md).

## Verdicts

These come from the cluster, so `status` shares them.

- Permanent failures never open the breaker, so such a type was "Keeping up". It is now failing after twenty failures in a row, or if its jobs have only died. It is not held back.
- The recordings showed "No workers" now and then for types that two pollers were working on: both were between polls. A poller now counts for a second more.
- A failing type whose last worker has gone has no workers.

## Touch

A mouse shows its aim before it clicks, and a finger does not. Asking before each Resume would cost a tap every time. Instead the order holds for ten seconds after a touch, and a tap is dropped if its row moved in the last 800 ms.

The tests are in `dashboard-verdicts.test.js`, of which 16 of 17 fail on 18101d19, and in `CauseTest`.

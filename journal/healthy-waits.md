# Healthy jobs that waited half a second beside free slots

On real nodes `hot-type.json` missed its limit of 100 ms for healthy jobs, with a p99 of 511 ms. In other brownouts the worst healthy job of every ten seconds waited 565 to 590 ms. The dispatcher's model passed both.

## Two causes

A line was printed for each start that had waited 100 ms, with the type's tier, its running jobs and the free slots. In both cases about 60% of the pool was free.

**A window grew by one job a batch.** Each completion was meant to earn one more slot, as in TCP's slow start. But the window was set to the running jobs plus one, and since dispatchers work on a beat, a whole batch of outcomes is taken before anything starts.
Only the first of them earned anything. The hot type ran 120 jobs where it needed about 150, and a start beyond the window is refused while slow types wait. It fell behind until, at half a second, it counted as a backlog.
Now each completion adds one, up to twice the jobs that were running at the last start.

**A type with one late job waited for it.** That rule saves slots where hundreds of types are in doubt in a small pool, but it applied in every clogged pool, and for the whole slowdown.
Now it applies only with fewer than two free slots for each running type, and not to a type that has completed a job since the slowdown began.

The model had no beats, and so could not show the first. It now has them (`Strain.BEATS`).

## What each gains

The first 22 s of `hot-type.json` at scale 0.25, in the model with beats of 8 ms and pauses of up to 80. Healthy jobs' waits in ms, as medians of four seeds.

| | p99 | p99.9 | Worst type's p99 |
|---|---|---|---|
| Before | 1,606 | 1,653 | 1,608 |
| The window alone | 18 | 111 | 561 |
| The wait for a late job alone | 2,264 | 2,284 | 2,266 |
| Both | 11 | 52 | 57 |

On three real nodes at scale 0.7, in one run of each build, the p99 fell from 506 to 33 ms, and the worst type's from 571 to 97.

## Wrong guesses

- That the second cause was the only one, as it has the only timer of 500 ms. With it mended, real nodes at scale 0.7 went from 506 to 481 ms.
- Dropping the wait altogether. `brownout.json` at scale 0.02 then passed its onset on 4 seeds of 30, against 17. With one free slot for each running type it passed 14, and with two 16.
- Letting the window grow while no job waits. The worst type of `busy-fleet` rose from 153 to 366 ms, as more slots were taken when the slowdown began.

## What else moved

- `rare-and-long` passed 13 of 16 seeds before. A starved type that held slots ranked only as high as the hundreds that held none, and so waited a further round. It now goes first, and passes 16. Putting *every* starved type first undid the fair share of slot time: a collapsing downstream with jobs of two lengths fell from 78% of its best to 60%.
- While healthy types stall they take the backed-off types' slots. The search took that for a recovery and lifted its limit, so the downstream collapsed again for some 15 s. It now keeps the limit while those types still wait.

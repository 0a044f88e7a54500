# What really limits quicklib, and what we took from it

andrasq/quicklib (PHP, commit 6b3e2f0) has a job queue with a flat file for each job type. It is the simplest design that could meet our need, so we ran
it before designing anything.

## The wrong guess

The reading we started from said that one engine owns all reads, and that this caps throughput. Both halves are wrong. Ownership is by type, and one
reader of one file drained 81,000 to 167,000 jobs/s, well over our 45,000. With a single type the design looks excellent.

## The real limit

With 4,000 Zipf types the same engine drained **79 jobs/s**, with the CPU 6% busy. Timers and `strace` agreed: 94% of the time went to one line, a 12 ms sleep
after renaming a type's file, there to let late writers finish. There is one dispatch loop, so every type waits through every other type's sleep, and 83 pickups a
second is the ceiling. The sleep is only amortised when files are deep, which is when jobs are already late.

Taking the sleep out confirmed it, and showed what lay behind.

| Run (no-op handler, 2 to 8 KB, short single runs) | As it is | No sleep |
|---|---|---|
| 4,000 Zipf types, first 3 s | 79/s | 9,000/s |
| The same, with more open files cached and empty types skipped | 77/s | 27,400/s |
| 200/s arriving | 40% served, p99 wait 4.5 s | 99.5% served, p99 57 ms |
| 45,000/s arriving, batches of 100 | 1,260/s | 17,100/s |

- Next comes opening files, at 55 to 63% of the time.
- Then the scheduler, which picks a type at random. In the last row, even with no sleep, the busiest type had 200 of its 40,416 jobs run.
- A fast type fell from 105,000 jobs/s to 13 beside 200 slow types. Each slow type kept to its own limit, and together they filled the shared slots.
- More engines did not help: with 100 types, 1, 2 and 4 engines drained 79,000, 54,000 and 27,000 jobs/s.

The sleep cannot simply go, because it is the only guard against a late writer, and not a sound one. A producer held up for 90 ms appended to a file that was already
read and deleted: enqueue returned normally and the job was lost, five times out of five. Nothing is fsynced. Space returns only by whole files: 2.7 GB was
still allocated with 90% of its jobs finished.

## What follows for Tidewater

| Finding | Decision |
|---|---|
| Any fixed cost for a type is multiplied by 4,000 | A type is a field. It has no file, thread or timer |
| One wait in the loop stalls every type | State machines never block. Jobs are handed on at a commit, never after a pause |
| Random picks miss, and ignore depth | The dispatcher keeps the types that are ready, updated by events |
| Limits for each type do not protect a shared pool | Backlogged types are limited as a class, by slot time |
| One type hides all of this | The main benchmarks have 4,000 Zipf types, and one has 40,000 |
| Appends and a read offset kept memory flat, and the drain rate nearly so, at 50 times the depth | Keep that: sequential files, and no object in memory for a waiting job |

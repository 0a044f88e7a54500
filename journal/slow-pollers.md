# Why the Node.js and Python workers were slow

One Node.js process enqueued 114,000 small jobs a second and ran 12,000. Python enqueued 25,000 and ran 5,000. The first guess was the clients: a timer and an abort signal for each job, and one poll at a time.

## The cause was in the dispatcher

The Node.js worker was idle nine tenths of the time, so its polls were counted. It asked for 256 jobs from a deep backlog, and the median reply had 2. The second guess was the rule that closes a poll early to keep slow jobs apart from quick ones,
but a log line showed that this never fired. Replies came as a few full ones, then exactly 128 of two jobs, and so on.

That is one round of the search for a collapsing downstream, which tries a little less concurrency now and then. It took the number of jobs that were running as its starting point. A poller reports a whole batch at once,
a round ended on the batch's last job, and at that moment one job was running. The search now starts from the number that ran beside that job. [slot-controller.md](slot-controller.md) has the rest of that design.

## Figures

`rigs/acceptance/load/` ran 60,000 jobs of 64 bytes in Node.js and 25,000 in Python, on one worker of 256 slots and three nodes, with 25 cores to themselves. The two builds took turns, three runs each.

| Jobs run a second | 607fc568 | 65a73747 |
|---|---|---|
| Node.js 20 | 21,207, 14,702, 15,733 | 29,160, 35,127, 37,687 |
| Its polls | 367, 1,255, 1,129 | 238, 238, 243 |
| Its CPU a job, us | 41, 52, 44 | 25, 20, 18 |
| Python 3.11 | 13,350, 3,788, 5,329 | 10,393, 8,780, 8,884 |
| Its CPU a job, us | 67, 244, 131 | 88, 93, 99 |

The later build differs in much else, so the table does not give the search's share alone. With only that changed, on a busy machine, Node.js went from 1,716 to 6,788 jobs a second in one run each.
It also makes a job's abort signal only when a handler asks for it. That was the largest item in the profile of a run, at about 2 us, and was not timed by itself.

## What is left

Node.js is now bound by its round trips: 256 slots and a poll of 5 to 6 ms allow about 45,000 a second. More slots are the way to more.

Python uses most of a core. The guess was that 256 threads, woken at once, fight over the interpreter's lock, so a version in which each thread wakes the next was built (`slow-pollers-wake-one.patch`).
It cost 83, 82 and 78 us a job against 76, 86 and 85, on a busy machine. There had been only 0.35 voluntary context switches a job to save, and it made more of them. The time is spread over the interpreter's own work, so the simpler code stays.
Python's best run was on the old build, and that is not explained.

# On nodes that are short of CPU, some healthy jobs start 10 to 20 s late

**Open.** It is traced, and three of its causes are fixed. The longest waits are about as long as before. It is the pattern of K68 and K70. K66, K67, K69 and K71 to K74 were not run again.

**Found by** `tidewater chaos --seed=1 --faults=isolate --duration=1s --rate=200 --hold=3s`, with three cold nodes and the load on two to four cores of a busy machine.

**How it showed.** Jobs that were saved at 1 to 4 s were offered at 12 to 20 s, while later jobs of their queue were offered within a second.

**The trace.** Temporary logging followed each probe job through its relay and dispatcher, and timed the log's loop. No job sat in the dispatcher that started it for more than 0.75 s, so slots and the verdict that a type is slow play no part. We found no lost wake-up.

A job that commits while its session has an open round is pushed at once. Any other must be pulled, and a pull needs a round that lasts until it is answered. On a starved node pulls are slow and rounds are short. One lane's wait:

| At, in s | |
|---|---|
| 1.3, 4.1 | The dispatcher ends a round, twice, after 600 ms of silence |
| 4.4 to 9.1 | The leader is cut off, and another is elected |
| 10.5 | That one writes off the lost dispatcher, and may now relay older jobs |
| 10.8 to 12.3 | A pull waits at the shard. At 11.9 a new round voids it |
| 12.7 to 13.7 | So does the next. The shard is handed back to its preferred node before it is answered |
| 15.3 | The round is recalled as it opens, since a standby answered the new leader first |
| 16.6, 18.0 | Two rounds open that the dispatcher has already ended |
| 18.6 | A third pull is read |

The log's loop made as few as four rounds a second, with 0.4 to 0.6 s of that second in flushes. The line that holds the dispatchers' messages and a pull's steps mostly got under a third of the time, and an event waited up to 2.9 s in it. A pull passes through it four times.

**Fixed.**

- [A round ended while its relay was repeating the opening](round-ends-while-opening.md).
- [The drain's meter let a twelfth of its rate through](meter-loses-its-allowance.md).
- [A new leader kept queues at a standby for two seconds](late-answer-moves-queues-twice.md).

Three runs each, on two cores, with the logging. The fixes were not measured singly, and the machine's other load varied.

| | Before | After |
|---|---|---|
| Rounds begun again in 35 s | 18, 30, 29 | 19, 19, 18 |
| A pull's longest wait for its lane and the meter, s | 1.0, 1.6, 0.6 | 0.6, 0.4, 0.4 |
| Longest pull at the shard, s | 3.2, 3.2, 3.5 | 3.1, 2.7, 2.8 |
| Longest wait of a job, s | 15.6, 16.0, 18.7 | 11.9, 15.3, 16.2 |
| Jobs that waited over 5 s | 62, 86, 102 | 117, 75, 108 |

So these runs show no gain in the jobs' waits.

**Left.**

- A turn of that line lasts at most 30 ms, however long the rest of the round took (`NodeLoop`). We tried turns as long as the time between them, up to 100 ms. Its three runs were cut off at 55 s, before any load, so it is unmeasured and not in the code.
- One queue's recall ends the round for all the session's queues, and voids their pulls.
- A shard is handed back to a returned node while the jobs of the first change of leader still wait.

**Test.** `NodeLoopTest.pullsGetHalfOfALoopWhoseFlushesAreSlow` shows the first of these, and is expected to fail. Beside flushes of 100 ms, 300 ms of that line's work took 31 rounds on a busy machine.
With turns as long as the last flush, up to 100 ms, it took 17. That was not kept, as it was not run on real nodes. The other two causes have no test.

# Slow types that ran a job kept the slots from those that ran none

**Found by** an hour of the main incident on 27 servers, at 3c76bc47f.

**How it showed.** 700 types shared a database that was slowed to 2,700 calls a second. The 50 rare `audit` types needed 0.9 jobs a second each, against a fair share of 3.9. They waited 2,288 s at p90, where the limit is 10 s.
Some types ran 10 to 29 jobs, and others 1 to 3. Nothing was lost.

**Cause.** A type is *starved* after two seconds without a start. Since 2bc0c13a3, a starved type that ran a job went before all that ran none. That was [meant for a rare type with jobs of 15 minutes](../healthy-waits.md#what-else-moved).
But once the database's line is over two seconds long, every type is starved before its job ends. It starts another, which renews the claim. A dispatcher had 100 starts a second to give, so 200 types could take them all.

Release 18101d19 lacks that rule. Its own hour is not reported to have missed this limit.

**Fix.** Such a type goes first only if its latest job is also twice as old as the line is long (`WaitingFlows.outlastsMost`). A job that merely stands in line ends before that.

The dispatcher's model ran a 27th of the hour's load, with all 4,000 types, on 444 slots, through ten minutes of slowdown. The waits are the median and worst of seeds 7001 to 7003.

| A starved type that runs a job goes first | `audit` wait at p90, s | `SlowTurnsTest`, of 20 seeds |
|---|---|---|
| Always, as before | 260, 261 | 0 |
| Never, which is 18101d19's rule in today's code | 3.8, 3.8 | 20 |
| If its past use is not ahead of the pool's | 3.9, 4.5 | 20 |
| **If its job outlasts the line** | 3.8, 3.8 | 20 |

On seeds 8101 to 8103 the fix took the median from 337 to 3.6 s. On those seeds the 55 small scenarios pass 163 of 165 runs, with and without it. The same two miss: `brownout-x0.02` and `delays`, both on seed 8103. The large scenarios were not run.

"Never" is simpler, but `rare-and-long` once passed only 13 of 16 seeds with it. That miss did not recur: on seeds 8201 to 8212 both pass all 12. The long type's worst wait there has a median of 3.1 s with "never", and 2.2 s with the fix.

**What is left.** With the database at 40 calls a second for that dispatcher, a fair share is under twice what the rare types need. In a shorter and smaller workload, their p90 was then 8 to 12 s in the median under all four rules.

**Test.** `SlowTurnsTest` has 100 backlogged types with jobs of 3 s on 40 slots. Before the fix, only 36 to 64 of them started a job in the time of three rounds.

## Open: rare types wait for whole rounds (K78)

A type saves nothing by leaving its share unused, so its second job within a round waits for the next. And a job is charged only as it ends, so a backlog can start several in one turn.

The rig had 200 backlogs and 20 rare types that need half of their share, on one seed. The last column is from another load, where 200 new backlogs join 50 old ones.

| Tried | Rare types' p90, s | An old backlog's longest gap, s |
|---|---|---|
| As it is | 73 | 76 |
| A type may save 1, 4 or 16 turns | 30, 14, 5 | Not run, 132, 316 |
| 16, while its jobs have waited under four run times | 23 | 76 |
| A starved type that runs a job ranks behind those that run none | 72 | |
| The last two together | 3 | |

The last was not kept. It raised the long type's worst wait in `rare-and-long` from 3.3 to 4.9 s, over three seeds. Sparing the types that keep up brought that to 3.4 s, but then the test below only went from 38 to 27 s.

`SlowTurnsTest.rareTypesThatNeedLessThanTheirShareDoNotWaitForARound` is a smaller form of that load, and is expected to fail.

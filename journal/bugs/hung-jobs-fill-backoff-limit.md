# Jobs that never end filled a backoff's limit, and their type stopped for 30 s

**Found by** `scripts/full-disk DIR PORT program`, in which one job in a hundred of type `t0` never ends.

**How it showed.** At the end of the drain nothing started for 30 s, in four runs of four. In the one that was sampled, only `t0` had jobs left, and 1,884 of 2,000 slots were free. No job was lost.

**Cause.** `ConcurrencySearch` counts every running job of a sluggish type against its limit, and moves that limit only when such a job ends. Once it steps below the number that never end, none starts, so none ends. The limit then stands until `Times.MEMORY` has passed.
At 091a8fd7, with a line printed at each move and lift:

```
15:00:39.799 move limit=252 held=227 overloaded=true
15:00:39.800 move limit=187 held=247 overloaded=true
15:01:09.838 lift limit=187 held=202 overloaded=true sinceBoundMs=30037
```

The overload was false too, as the handler calls nothing. Its jobs end at once, so a round of 256 often took only a millisecond or two, and the limit moved or was lifted some 1,500 times in the run.

**Since when.** `ConcurrencySearch` and `Classifier` are as they were in 18101d19. Yet two runs at 0a8de011 did not stop. They drained more slowly, at up to 42,000 and 90,000 jobs/s against about 135,000, which may be why. No commit was singled out.

**Fix.**

- While no job ends, one more may start as a probe, each time that the silence has doubled. A downstream that really hangs gets about eight extra calls in 30 s.
- If a probe ends first, the jobs that it passed are not in a downstream's line, and no longer count (`StuckJobs`).
- A round lasts at least 50 ms, so that it spans several beats.

**Tried first.** Each type wrote off the jobs that its own later ones had passed, and a probe raised the limit to the slots held. When healthy types stalled and were counted in, that took the limit from 21 to 87, and `collapse-and-hiccup` fell from 29 of 30 seeds to 14 of 18.

**Not taken.** Writing off every job after a silence: a stall of 4 s would then let in five times the limit, and collapse the downstream anew. Counting a silence as timeouts: each stall would bring the limit down to one.

**Test.** `FalseOverloadTest.jobsThatNeverEndDoNotFillABackoffsLimit`.

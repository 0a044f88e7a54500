# Open: jobs that never end fill a backoff's limit, and their type stops for 30 s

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

**Ideas, not tried.** Leave jobs that are long overdue out of the count, or let one job start when none has ended for a while. Give a round a least length.

**Test.** None yet.

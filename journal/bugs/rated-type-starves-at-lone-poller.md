# At a lone poller, a type with a rate falls behind a slow one

**Open. Found by** an independent check on a real node, with one Python worker of 16 slots. One type takes 5 s and has a backlog. Another takes 5 ms, arrives at 10 a second and has a `rate_per_s` of 20.
It starts about 3 a second, its oldest job is 42 s old after 80 s, and its cause mostly reads `rate_limit`. In one run of 0.3.0 that age was 41 s.

It keeps up with no rate, a rate of 200, four Python workers or two Java workers.

**Cause, by reading.** `Gate` spaces starts, and makes up for only 25 ms. When a quick job ends it is too soon for the next. A lone poller is never refused a slot, so the slow type takes that one for 5 s.

**Options, none built.**

- A longer catch-up lets starts come in bursts, which the rate is there to prevent.
- Holding a lone poller's slot for the next start changes the slot policy of every small fleet, and needs the isolation scenarios run against it.

**Test.** `RatedPollsTest.soDoesOneThatArrivesAtHalfItsRate` is expected to fail: 439 of 800 jobs are left. Its twin with no rate passes.

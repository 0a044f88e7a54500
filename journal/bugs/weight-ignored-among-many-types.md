# A weight did almost nothing among as many backlogged types as slots

**Found by** an independent, model-run test of scheduling.

**How it showed.** On 16 slots, beside 20 types of weight 1, a type of weight 20 got 10% of the starts, and was owed 50%. Beside 15, a weight of 1,000 got the same 6% as a weight of 1.

**Cause.** The shared tiers were ranked by running jobs over weight. A type that ran nothing thus went before any that ran one job, whatever their weights.
Catching up hid some of this, but not for types that began with a backlog: they have no habit, and count as slow.

**Fix.** Where weights differ, each review divides the slots that the shared tiers hold by weight. All types below their share rank alike, and past use decides among them. With equal weights no share is computed, and the ranks are the old ones.
No tier and no headroom has changed, and those are what keep healthy types from slow ones.

Past use could keep a light type waiting for a thousand jobs of a heavy one, so one that has had no start for two seconds goes first. With long jobs all are starved in that sense, so a type keeps three quarters of its share against them.

| Slots, other types, weight | Owed | Before | After | After, with jobs of 5 s |
|---|---|---|---|---|
| 16, 20, 20 | 50% | 7% | 48% | 47% |
| 16, 15, 1,000 | 98% | 6% | 93% | 49% |
| 64, 100, 100 | 50% | 1% | 43% | 37% |
| 4, 3, 20 | 86% | 25% | 88% | 44% |
| 2, 1, 9 | 90% | 52% | 67% | 50% |
| 30, 10, 10 | 50% | 37% | 48% | 18% |
| 4, 100, 100 | 50% | 1% | 21% | 5% |

These are one seed of the dispatcher's model, with jobs of 100 ms unless it says otherwise. With long jobs, the start that each backlog may have every two seconds takes much of a small pool, and types that are catching up take up to half. The shortfall on two slots with short jobs was not traced.

**Wrong guesses.** Ranks that were fixed when a type took its place went stale, and one type then got nothing. Counting the slots of types that catch up towards the three quarters left a light type without a start for 236 s.

**Cost.** Light types wait longer beside a heavy one: up to 2.1 s between starts in the second row, where it was 0.3 s, and with jobs of 5 s up to 74 s, where it was 28. A review looks at the waiting types once more.

**Test.** `WeightTest`. Its shares failed before, but for the one with equal weights.

## Long jobs (K86)

A light type with jobs of 5 s was starved as soon as each ended, so it always held a whole slot. Where weights differ, 69e3d8ad had a type that runs nothing starved only after its run time over its share, and at most 16 run times.

| Slots, other types, weight | Owed | Before | After | A light type's longest gap, s |
|---|---|---|---|---|
| 4, 3, 20 | 86% | 48% | 82% | From 15 to 30 |
| 2, 1, 9 | 90% | 50% | 90% | From 5 to 30 |
| 16, 20, 20 | 50% | 35% | 38% | 30 |
| 16, 15, 1,000 | 98% | 67% | 67% | From 30 to 83 |
| 4, 100, 100 | 50% | 4% | 4% | 160 |

These are one seed, over ten minutes. `WeightTest.aTypeGetsItsShareOfASmallPoolWithLongJobs` is the first row.

**Open: long-jobs-miss-their-weight.** That change is undone. It kept the weights only by giving up the rule that a backlog unserved for 2 s goes next, and the last three rows still missed. The test is expected to fail.

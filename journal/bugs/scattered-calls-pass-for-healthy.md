# A slow downstream that did not answer in line starved healthy types

**Found by** a check of an attempted fix for [K76](slow-types-outnumber-slots.md), in the dispatcher's test rig. It was not run on real nodes.

**How it showed.** 300 types on 120 slots slowed from 10 ms to a median of 3 s, with widely scattered run times. Healthy types fell further and further behind, by up to 77 s after 80 s.

**Cause.** A job that took under half as long as those that clog the pool counted as on time. The slow downstreams of the model's scenarios answer in line, so there only a healthy job does that.
Here many slow jobs did, at hundreds of times their habit. Their types lost their strikes, and filled the half of the pool that is meant for healthy types to catch up in.

**Fix.** Overtaking counts only within eight times the span that makes a job overdue. With that bound the margin of a half is not needed, which clears more healthy jobs. A type with under four jobs in its habit keeps the old rule, or a new type of long jobs could never learn one.

These are the options, before that last exception was added. The scattered load had six seeds. `brownout` at scale 0.02 was cut off after its first incident, and had seeds 920000 to 920029, on which the option was also chosen.

| A late job counts as on time if it took | Scattered: healthy p99, s | `brownout`, of 30 |
|---|---|---|
| Under half of the line, as before | 7 to 65 | 12 |
| Under the whole line | 60 to 69 | 20 |
| Never | 6 to 14 | |
| Under half, and its type was not behind | 7 to 12 | 12 |
| **Under the whole line, and within the bound** | 8 to 13 | 19 |

The second row was the attempted fix, and by `brownout` alone it would have been kept. What remains in the first column is about the time that the 300 first tries need.

With the exception, `brownout` also passes 19. On seeds 910000 to 910002, the 55 small scenarios pass the same 162 of 165 runs as at 28df08b5.
That run also had the fixes of K79, K82, K83 and K86, and [an attempt at K78](running-types-keep-the-slots.md) that was then taken out. The large scenarios were not run.

**Cost.** A quick type whose jobs turn over 32 times as long, for a reason of its own, now counts as slow even beside slower ones.

**Test.** `ScatteredSlowdownTest`. Without the fix, 111 to 272 healthy jobs waited over a second, 50 to 80 s into the slowdown.

# Judging a late type by its present runs

[Dispatch](../docs/internals/dispatch.md#backing-off) has the rules as they are, and [the bug](bugs/late-healthy-type-joins-slow-limit.md) how the problem showed: a healthy type that fell behind in a brownout stayed behind.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose clock times a run? | The dispatcher's, less the gaps in its own ticks, but never to below the type's recent runs | Workers' reports: every client would have to send them, and they say nothing of a job that is still out. Taking off the whole gap: a stall would then clear the slow types too |
| How does a type leave the limit? | When its recent runs are good. Until then it goes first while they are on time, which renews them quickly | At its first job on time: a culprit with a cache would keep leaving, and the search could measure nothing. This was not run. Sparing every short type on the way in, even after a timeout: a prototype passed `collapse-shared-wide` on 5 seeds of 10 |
| Whose pulls skip the meter? | Those of a *bystander*: a type that has run well beside slow ones in this incident | Those of every type with nothing against it, as in the prototype. A drain after the workers' outage, or at a restarted dispatcher, would then have no meter, and enqueues no protection |
| Where is a doubling wait capped? | In `Penalty`, for all six. Only parole's values changed: it now ends at 2 s | |

## What 27 simulated nodes added

`LongBrownoutTest` pauses two healthy types for 32 s. With the rules above alone they caught up hardly sooner than before. A print of each pool's tiers showed three more causes.

| Cause | Change |
|---|---|
| A type that was over 6 s late held 10 to 19 slots beside up to 36 free ones, which were the reserve that had grown for healthy types | A bystander may use those |
| At a restarted dispatcher a type's first job took 564 ms, against a usual 40. A late type learns no habit, so it passed for long | A late type's habit may fall |
| There the slow types' first tries went before it, and held their slots for seconds | A quick bystander goes before the untried types |

With all three, most dispatchers had caught up 10 s after the pause. **A few had not, so the scenario still fails:** see [the open bug](bugs/late-type-waits-at-a-few-dispatchers.md).

## Wrong guesses

- The trap did not spring in the model with twelve late types. It takes a type with 16 jobs running, and a limit that is being tried most of the time, as among many dispatchers.
- Counting every gap of over a tick as lag moved habits by a millisecond. Types with equal jobs then no longer tied, the same ones kept catching up first, and `WeightTest` failed. A gap now counts from two ticks.
- One short job made a late type a bystander even in an overload. `MixedCollapseTest` fell to 23% of the downstream's best, against the 70% that it asks for.
- Bystanders' use of the reserve gave a hung heavy type a fifth slot where its share was four. Such a type's share is now rounded down.

## Cost

A bystander's own deep backlog drains unmetered while slow types have one, which may delay enqueues. A culprit that kept up earlier in the incident can leave the limit every 2 s, for up to 30 s.
A pull of a bystander has a few more bytes, which 0.5.0 ignores. Each run and each type has a few more bytes at the dispatcher. No speed was measured.

# Two resting pollers with different lists got the same type each time

**Found by** an independent, model-run test of the scheduling fixes.

**How it showed.** Two consumers polled in turn, 7 s apart. One took any type, and one listed all three. Nine polls in a row got the same type.

**Cause.** [The first fix](resting-poller-starves-types-and-tenants.md) kept only the pool that was used last. So each poll had the other's pool forgotten.

**Fix.** While a type's jobs wait, the 32 of its pools that were used last are kept, if they have started a job.

**Cost.** Each job is offered to those pools too, which was not timed. That is why there is a bound: with more than 32 lists resting in turn on the same types, turns still start again.

**Test.** `RestingPollerTest`, with two lists.

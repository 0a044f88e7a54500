# The slot policy refused a job to an idle worker, on too little evidence

**Found by** the [reference model](../reference-model.md).

## A lone poller (K64)

At seed 507482954823, a poll got nothing for 1.1 s after a failover.

**Cause.** Two polls had once waited side by side, and `PoolSlots` remembered that for five to ten seconds. A job from before the failover seemed to fill one of the two slots, and the other was kept free.

**Fix.** A poll that has waited for half a second, with no other poll and no job of this dispatcher beside it, is a lone poller.

**Test.** `ScriptsTest` plays `rigs/model/scripts/lone-poller-is-refused.txt`.

## One failure passed for an overload (K65)

**Cause.** A `Round` of two seconds was complete with a single job. If that had failed late, most calls had timed out, and the type ran one job at a time.

**Fix.** A search begins only after four jobs, the number that also ends a type's trial.

**Test.** `FalseOverloadTest.norDoTwoLateFailures`. The model no longer takes a back-off as an excuse for an empty poll (K132).

## Left: the last slot of a small pool

A type whose job is overdue still leaves a pool's last slot to the pool's other types. Two promises conflict there: if its next job hung too, they would starve. So the model keeps that excuse, but now only for workers that take every type.

**Tried (K65).** A type on trial took that slot for a single job that had waited half a second. Of 60 seeds, `hung-tiny` then passed 56 and not 60, with healthy waits of 68 s, and `any-fleet-few-types` on four slots 12 and not 57.

`BlindSpotsTest.aTypeWithOneLongJobStartsItsNextOnThePoolsLastSlot` is expected to fail.

Model script 88032021207 fails on this wait, where the pool's other type came by a move from another queue. The model's rule for the last slot looks only at enqueues. 20860268 widened it, and was undone, as that only hid more of an open bug.

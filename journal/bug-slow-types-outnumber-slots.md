# Slow types delay healthy ones where they outnumber the slots

**Open.** **Found by** the slot controller's model: with 700 slow types on 240 slots, some healthy type waits over a second on about six seeds in ten.

**Cause.** A type is known to be slow only once a job of it has been tried, and the first tries of so many leave no slot free. [slot-controller-rebuilt](slot-controller-rebuilt.md) has the orders that were tried.
Nothing new has been tried since.

**Test.** `IsolationTest.eachHealthyTypeKeepsUpWhereSlowTypesOutnumberTheSlots`, which is expected to fail. It replaces an assumption that reported such seeds as skipped.

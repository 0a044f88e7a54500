# A poller that rested for over 5 s got the same types and tenant each time

**Found by** an independent, model-run test of the promises. 0.3.0 has it too.

**How it showed.** A queue's only consumer polled, completed its jobs and slept for 7 s. Of three types, or three tenants, one got all eight polls.

**Cause.** The dispatcher forgot a pool that had been unused for 5 s, and with it each type's share. The buffered jobs then went back to their shards, which had already counted them as their tenants' turns. So each poll began from the same state.

**Fix.** A pool stays while it is [among the last](two-resting-pollers-starve-types.md) to have served a type whose jobs still wait. That goes for subscriptions too. It goes when those jobs are gone, other pools have taken over, or the dispatcher is short of memory for records.

**Not built.** A longer linger only moves the threshold. A random first type does nothing for tenants, and keeps no weights.

**Cost.** A queue whose workers have left keeps its prefetched jobs at the dispatcher, until the room is needed. What the pool has learnt about slow types also outlasts its workers' absence.

**Not covered.** Turns are kept in memory. They start again after a restart of the dispatcher, and after each rest while it is short of memory for records.

**Test.** `RestingPollerTest` failed before in all three forms, as with starts of 0, 0 and 12 for three tenants. With the fix it also passed once with rests of 300 s, and for three types on three nodes. Those forms were left out for their time.

`alsoWhileAnotherQueuesRunningTypesLeaveTheDispatcherShortOfRecords` is expected to fail. With 8 MB of dispatch memory and running jobs of 6,000 other types, the tenants get 0, 0 and 12 again. Beside 4,000 they take turns.

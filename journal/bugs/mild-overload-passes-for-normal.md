# A downstream that is mildly overloaded from the start passes for normal

**Open.** **Found by** the slot controller's author, and shown in the dispatcher's model.

**How it shows.** A database does best with 50 calls at once, and a backlog gives it 80 from the type's first job. It stays at 62% of its best. After a calm minute the same backlog gets 91%, and an overload of four times is found even from the first job.
A hundred calm jobs were too few: the backlog's first half second outweighed them in the habit.

On a cold node, a severe overload in a type's first second has also gone unfound, in three runs of six, and left the downstream at 22% of its best. That was not traced.

**Cause.** The search runs only for types whose jobs take longer than their habit, and here the habit is learnt under the overload.

**Tried, not kept (K85).** Searching for every backlog that runs 16 jobs passes the test. But each healthy one then leaves slots idle, against the promise that a lone type gets every slot. On six seeds `dump` fell from 93 to 91.5% of the slots, and `lone-backlog` failed one.

**Test.** `BlindSpotsTest.aMildOverloadIsFoundFromTheFirstJob`, which is expected to fail.

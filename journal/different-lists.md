# Thousands of workers whose lists of types all differ

## The problem

Workers that list the same types form a pool, and a pool had a *claim* for each type that it listed: the slot policy's memory of that type, 280 bytes. With the name that was about 400 bytes, or 1.6 MB for a list of 4,000.
Of 1,500 different lists on nodes of 512 MB, 1,494 got 503. 3,000 of them would need 12 million claims, and every job would be offered to 3,000 pools.

## Options

| Option | Why not |
|---|---|
| Keep names once, and make a claim at its first use | In time every type meets every pool, so it only puts the refusal off |
| One pool for all odd lists, whose workers are asked in turn | The slot policy counts a pool's slots as equal. A type that one worker lists would be refused while thousands of slots seemed free |
| Pools by the sets of types that always come together | Exact for lists that are built from a few groups, but random lists make every type its own set |
| **A bit for each name, and claims only for the types in use** | Chosen |

A free slot looks for a waiting type that its pool lists, and a type that has to wait looks for a free slot. Both take turns. The pool's controller then decides as ever, so limits and the slots kept for healthy types still apply.
A pool keeps a claim for each running job and a few more. It forgets the rest, so it meets a slow type as a new one more often than a full pool would. That is why pools are full until their lists take a third of the workers' memory:
a fleet with a few lists behaves exactly as before.

Three smaller things would have undone it:

- After a change of leader each pool asked each shard about every name on its list, 36 million names in all. Sparse pools share one walk through the queue's types.
- A gateway would have written all its lists to a new dispatcher at once, 100 MB. A client now sends 40,000 names in 25 ms at most.
- A poll found its pool by going through all of them. Pools are now keyed by the list's digest, which no longer depends on the order.

## Measurements

`DifferentListsTest` has 3,000 workers with random lists at a dispatcher of 30 MiB. Every job starts within a second, and a backlog of one type keeps the workers that list it busy without holding other types up.

On three real nodes of 512 MB, 3,000 HTTP polls each listed its own 3,990 of 4,000 types. None was refused in three runs, and no node passed 470 MB in the two that measured it. In the calmest run all of 1,000 jobs were handed out within a second of being saved.
In the other two the machine had three times more work than cores, and only 948 and 916 were handed out within 4 s. Why the rest waited was not traced. Java workers with such lists were run only in the model.

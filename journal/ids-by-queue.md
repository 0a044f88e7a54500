# IDs within a queue

## The problem

IDs were unique in the whole cluster. A billing job called `invoice-42` was answered `duplicate` because a mail job had that ID, and never ran.
A token for one queue could suppress another queue's jobs in the same way. No check saw it, because the simulator's model had the same rule.

## The options

Routing stays by the ID alone, so that no stored job moves, and so that a look-up with no queue still has one shard to ask. What was open was the index.

| Key of an entry | Enqueue of an ID that n queues share | Look-up with no queue |
|---|---|---|
| The ID, comparing queues afterwards | Reads n entries. With a queue for each tenant and an ID such as `nightly`, filling them costs n squared | One probe |
| The ID in the top bits and the queue below them | A binary search in each table that has the ID. Buckets must be sorted, and one bucket can outgrow a merge's slice | One probe |
| Two entries for each job | One probe | One probe, for twice the index and twice the filters |
| **Queue and ID together** | One probe | A probe of the filters for each queue that has jobs in the shard |

These were weighed on paper. Enqueues are the path that must not grow, and a look-up that names no queue is an operator's rare request, so it pays, in the background.

## Stored data

Rewriting old tables would mean reading every job, since an entry keeps only part of its hash. Instead each table says how it is keyed, and merges join only tables of one kind.
A match is always checked against its job's queue, so the answers are right with either kind, and the fix does not wait for `raise-format`. Only the cost does.

## What else it showed

- A cancellation under `remember_ms` left a stand-in, as a completion does. The next enqueue was then answered as saved and never ran. The simulator allowed that; it now requires a cancelled ID to be free.
- A cancellation now always names its queue on the wire. That removed a two-step check of rights, and the race in it.

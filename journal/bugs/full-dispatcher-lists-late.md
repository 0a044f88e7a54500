# A full dispatcher asks late for a type that it gave back

Open. The simulator's seed 104 broke `OFFERED_WITHIN_A_SECOND` in calm weather, on 8e4e898a with segments allocated ahead. Without that change the seed takes another course and passes.

The dispatcher has 64 KB, and the scenario a dense backlog. At 6,952 ms a shard sent it a fresh job of the queue `beacons`. It gave the job back at once, asked for the type to be held, and kept no record of it.
The shard said at 6,959 that the type had jobs waiting. The dispatcher went on listing other queues, and asked for this one's types only at 9,192. The job was offered 2.2 s after it was saved.

No write of the log was on that path. Why the queue waited so long for its turn to be listed was not traced, and there is no test yet.

# Healthy delayed jobs waited seconds while a mass of others fell due

**Found by** `bench workloads/delays.json --seed 31278` on real nodes, and traced in the dispatcher's model, which had never run that file.

**How it showed.** As 110,000 reminders fell due, other types' delayed jobs had a p99 wait of 2.2 s in the model, and up to 3 s on real nodes. Each started as soon as it reached the dispatcher.

**Cause.** A delayed job must be pulled, and pulls wait in one line for room in the buffer. The reminders were healthy too, so they were as urgent, and a round of their large pulls took most of a second. A type gets one pull a round, from one shard of twelve.

**Fix.** Urgent types whose shards have lately had only a few jobs each have a line of their own, which goes first. When even those pulls find no room they join the others, so nobody starves.

**Results.** In the model the p99 on seeds 31278, 1 and 2 fell from 2,154, 1,219 and 879 ms to 4 ms. The reminders took as long as before. Real nodes have not been run again.

**Test.** `IsolationTest` now runs `delays`.

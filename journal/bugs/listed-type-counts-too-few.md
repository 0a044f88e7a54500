# Past 50,000 types, a listed type could count too few jobs

Fixed. **Found by** reading.

**Cause.** A list of types must fit a message. Each shard cut its list by the age of the types, and each node of the tree by their size. A type that one had left out and another had kept was listed with a part of its jobs.

| Option | Against it |
|---|---|
| List a type only if every cut list has it | A type with one job is on one shard, so next to none would be listed |
| Cut every list at a name | The type with the backlog may come last |
| Ask the shards again about the chosen names | A second round, with megabytes of names |
| **A list says up to which name it is complete, and may name further types** | Past that name, a type that some shard lacks is left out however large it is |

A sum lists a type only if each part either has it or is complete that far. A shard adds the types that its memory has. A node that must cut gives half of the room to the busiest, and the rest to the first names.
A dispatcher's row of a type that is left out goes too, since it would show the type with no jobs.

**Measured** on three real nodes, with 150,000 types of four jobs each. 18101d19 listed some 86,000 types in 1.3 to 2.0 s, and 70,000 of them had too few jobs. Now 59,021 are listed, all whole.
That first took 2.1 to 6.8 s, as a shard looked up each name that its memory had. It now finds them in its one pass over the rows, and the list takes 1.2 to 1.8 s.

**Tests.** `FiguresTest.everyTypeThatIsListedHasAllItsJobsThoughEachBranchLeftSomeOut` and `ManyNamesTest.ofTooManyTypesThoseThatAreListedHaveAllTheirJobs`.

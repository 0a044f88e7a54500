# Recursion whose depth follows the data

Draining 300,000 jobs of 100,000 types stopped nodes with a `StackOverflowError`.

**Cause.** A read that memory can answer ends within its call. Its end started the lane's next pull, which served the drain meter, which started another lane's pull. A dispatcher has one pull open for a type, but each new round repeats it while the old one still waits.
So the stack grew with the number of such lanes. The first guess, one lane with thousands of pulls, was wrong.

**Fix.** A lane's next read starts in a turn of its own, and a pull whose round has ended reads nothing. `OverflowTest.pullsThatWaitBehindEachOtherInEveryLaneAreAllAnswered` overflowed the stack before.

**Rejected.** Making every read answer later would rule the whole kind out. But enqueues and completions count on an answer within the call, and would each pay for another event.

## The search for others

[recursion-cycles.java](recursion-cycles.java) prints the cycles of a call graph in which a lambda is followed through parameters, fields and collections to where it is called. It found this one among about 85. Most are wrappers that call the interface that they implement.

| Cycle | Depth |
|---|---|
| Listing a shard's open leases | One level for 4,096 in memory. It now goes on in a later turn |
| A node that mends its index and starts again | One level for each damaged block, each of which reopens the index. It is now a loop |
| The chaos rig's search for an order of one ID's calls | One level a call. Left as it is |
| Pipelined HTTP requests | Already a loop behind a flag |
| The Java client's and the gateway's paging | Futures complete from a queue, never within the call |
| Codecs, JSON, folders, handovers of leaders | Bounded by declarations or constants |

It does not follow a callback that is passed to another callback, or a future's dependents. The latter were read, as were the regular expressions, and the Node.js and Python clients' batchers, where halving a refused batch goes ten deep.

## The drain was slow too

With the crash gone, two scans of every type took 80% of the servers' samples: the slot controller's review and the balancer's search for hungry types, each 20 times a second. Each now runs less often in proportion, above 4,096 and 8,192 types.

| Three nodes and the client on four cores of a busy machine | Seconds to drain |
|---|---|
| 18101d19 | A node stopped after 36 |
| Without the recursion | 117, 146, and not done after 150 |
| With fewer scans too | 146, 65, 111; an hour later, at eb4d2fbc, 66, 53, 61 |

The runs are too few, and the machine was too busy, to say more than that. In the slow ones the cores went to compilers, collectors and new leaders' scans of their backlogs.

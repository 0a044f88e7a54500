# The last changes of 0.5.0, tried from outside

A tester who had not written them checked the changes since 2f13388d4, on real nodes at 315969578 and 7043b15ac. The promises came from the manual, but the tester had also read these changes, and found the one wrong answer that way first.
All nodes shared four cores and kept their data in memory, so the loads are small and no power cut was tried.

## What was tried

| Promise | Load and faults | Result |
|---|---|---|
| One Node.js or Python client's enqueues of an ID or order key apply in order, and a resend makes one job | Eight clients behind a proxy that delayed, froze, doubled, cut off or belatedly delivered single requests. 27,600 calls before the fix, and 103,500 after it, with 15 nodes killed or frozen | [Whole IDs were passed](bugs/down-shard-ends-other-leases.md), twice in the first run. Nothing after 5c0ab7cfa |
| A sliced batch keeps its order, and no job passes an `unknown` of its ID or key | Six batches of 50,000 jobs, five with two of five nodes killed or frozen, some of which returned midway | Held. Beside dead nodes the last slice's wait made the call take 18 s |
| Cancels, edits and look-ups of an ID are linearizable, and a cancelled job does not start | About 65,000 steps over HTTP, a fifth of them two rival cancels, and 8,000 cancels that raced workers. 21 nodes were killed, stopped or frozen while 3 shards split into 12, twice | Held. [Seven rivals that lost](bugs/handover-leaves-cancel-in-doubt.md) got 503 |
| A lowered quota is shared by the shards that answer, and is exact afterwards | 36 queues, flooded while two of five nodes were away and as they returned. Then 46 more, to trace the two alarms | [Some queues took nothing meanwhile](bugs/quota-set-beside-silent-shard.md). Each queue that was below its new quota filled to within a job of it |
| Slow callers hold up no other token | 8 and then 20 tokens, each with four slow senders and four slow readers over HTTP, and four throttled Java clients, at one node of 512 MB | No error or wrong payload. The healthy token's worst call took 1.1 s and 2.7 s, both enqueues of 5 MB over HTTP. In Java it was 0.8 s |
| `accept-clocks` shortens no wait unasked, and can be run again | Three nodes, with steps both ways. Ten steps back: four killed midway, and three with a node killed or frozen during or just after them | Held. Of 1,106 saved jobs none was lost, early or over 5 s late |
| A misspelt queue is not paused silently | 19 commands and three requests | Held |

The checkers of the first four rows were also given records that had been tampered with, and reported the losses, doubles, swaps and wrong answers in them. The others have no such control, apart from the comparison of payloads in Java.

## Alarms that were no bugs

- Two queues that were over their lowered quotas grew by 2 and 4 jobs, where the checker allowed one. In a further run both extra jobs lay on the shards that had been frozen. Those woke with the old quota, and the change had been answered `not_in_force`. After it was confirmed, no queue grew.
- The first run of large batches numbered jobs that had no IDs. Those were rightly `invalid`, and the checker took them for lost. It reported over 1,000 of them as passing an `unknown` too. The table has the second run, which gave them IDs.
- After `pause --new-queue` and `resume`, a queue with no jobs again "has never had a job or a policy". The words are off, but the refusal is harmless.

## The tests that had changed

Every test that was changed since 2f13388d4 was compared with its former self, as far as 315969578. 1e48c14e7 tightened two.

- The audit of a promotion had stopped checking ticks at the standby's last one, so a gap among later ticks would have passed. It checks them all again, and the seeds of `TwoRegionsTest` still pass.
- `TimeSetBackTest` ignored the answer to its step. Now that a node can refuse one, it could have passed with no step at all.

`JobBatchTest` no longer demands that an `unknown` ends all later slices, which was the bug. Its two successors demand the order of an ID and of a key, which is the promise. The rest are as strict as before, or stricter.

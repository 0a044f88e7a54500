# A quota that was full of chains' steps never drained

**Found by** an independent, model-run test of batches and chains on real nodes, with no fault.

**How it showed.** Producers filled the disk quota with steps of 5 KB, each with one follow-up of 2 bytes. Every completion got `quota_exhausted`. 25,391 steps ran 143,315 times and none finished. A queue's quota stuck in the same way.

**Cause.** A follow-up was admitted like an enqueue, with no credit for the step that ends in the same entry. An SQS move made the same mistake, so a full disk kept failing messages from their dead-letter queue.
The other ways out (completions, cancels, purges, expiry, redrives, parts' ends) were read, and ask for no room.

**Fix.** Both now go through one rule, `Exchange`. What takes no more than it frees is admitted. What grows draws on a reserve beyond the point at which enqueues stop.

- A step's bytes come back only when its file goes, so even a follow-up that does not grow needs some room for a while. Each full replica therefore reports how much of the reserve is in use, and says so if it could not spill its log. Only then is such a follow-up refused.
- One reserve with one limit can jam: first steps fill it with second steps that need to grow again. Reserving by depth would need the depth in every job. The size of the follow-ups serves instead, as a chain that grows has larger ones later: the smallest get half of the reserve, and the largest all.
- Where a quota was lowered below what is held, the reserve counts from the least that has been held since. Counting it from the quota would refuse every step that grows by a byte.
- Admitting all follow-ups was turned down, since a chain that doubles at each step would fill the disk.

**Cost.** A queue can pass its quota by an eighth. Each shard counts its part in memory, so a new leader may allow that much again. A full node's acknowledgements are 12 bytes longer. Nodes of 0.5.0 report nothing, and count as having used their reserve.

**Test.** `FullChainsTest`.

# After a crowd of new clients, an older payload overwrote a newer one

**Found by** an independent, model-run attempt to break [the bound on senders](short-lived-clients-kill-nodes.md), which caused it. With a node paused, 8 of 18 Python clients had a confirmed `run_again` replaced by their earlier one.

**Cause.** A batch held a resent job and a new one with the same ID. The shard could not decide the first, left it open, and saved the second. A later copy of the first was then decided.
Clients rely on a shard deciding one ID's jobs in a batch all or none.

**Fix.** Whatever leaves a job open also leaves open the later jobs with its ID in that request.

**Rejected.** Recording the open answer would have fenced this case alone, and made it final.

**Cost.** The newer job waits with the older, and can end as `Unknown` with it.

**Test.** `ResentEnqueueTest.aResendThatCannotBeDecidedHoldsBackTheNextJobWithItsId`.

# Who may call a lease stale

## The problem

A lease is recorded in the log only after a second. A worker that could not reach its dispatcher took its `extend` to the shard, which
saw no such lease and said `stale`. The dispatcher then recorded the lease and honoured the next `extend`. The worker had been told to
give up a job that nobody else would get until the lease ran out. A chaos run on a starved machine showed it.

## Options

| Option | Why not |
|---|---|
| Answer `unknown` if the request is a resend (0.1.0) | A worker that never connected has sent nothing, so it was still told `stale` |
| The request says that its dispatcher was unreachable | Released clients do not say so, and a wrong answer would depend on a client's honesty |
| Answer `unknown` whenever the token's dispatcher holds the job | After a release the job returns to the same dispatcher, so the old token would be `unknown` for as long as the job waits there |
| Make `stale` true: take the job from the dispatcher | The shard cannot tell the old token from the new one, so a late outcome would kill a healthy lease |
| Record every lease | A log write a job |
| **Pass the outcome to the dispatcher** | Built |

A lease now has one judge at a time. While a dispatcher holds the job, or has yet to tell a new leader what it holds, the shard refers
every outcome but a completion to it. The shard judges only when the dispatcher has no trace of the lease or is written off in the log.
Both are final. The worker gets `ok` instead of a wait, its slot is freed, and the shard no longer revokes leases behind a dispatcher's back.

Writing the rule down showed a second case. A recorded lease past its end was called stale by reading the clock, and a leader with a slower
clock would have honoured it. The refusal now commits the expiry.

## Stale for an outcome that had worked

The chaos run on a starved machine with full disks had flagged 124 cases of `attempts`, and its history was lost. With 120 busy loops on four cores, one of two
such runs flagged 19. In both cases that the check printed, a release had reached a slow dispatcher and taken effect. The worker had meanwhile given up on that dispatcher and
resent it to the shard, which keeps no trace of a release and said `stale`. The job then ran again at the same attempt, as it should after a release and not
after a stale one. A later run on the fixed code passed. The leader now remembers the last 16,000 or more failures and releases. Writing each release to the log was the other way, but it would make a plain job
a timed one, and still forget at the job's next change.

## The same answer from every leader

That memory went with its leader, and a resend is likeliest exactly when the leader has changed. So endings now go through the log.

| Option | Why not |
|---|---|
| Answer `unknown` to every resend that a young leader cannot place | True, but the worker then retries for a minute and never learns |
| Let the dispatcher remember | It often dies with the leader, being the same node |
| A new field in entries, checkpoints and catch-up pages | Released nodes cannot read such a page, so a rolling upgrade would stall |
| One serial in a sender's mark for each ending | Five minutes of 45,000 failures a second is 13 million numbers in every checkpoint |
| **Two bits a lease, in blocks that travel as marks** | Built |

Marks already reach every place that endings must, and an older node keeps a block as a harmless sender. A shard keeps 65,536 words for two minutes. A block that
is dropped early leaves a flag, and a resend that falls in it is `unknown`, never `stale`. Endings from before a leader's upgrade are not in the log.

## Cost

One round trip between nodes, only for outcomes that took the detour. Referrals are two new messages and not fields of `Feed` and
`Demand`, so that a cluster can be upgraded one node at a time. A 0.1.0 dispatcher closes the connection on a referral; the round reopens,
and the worker is told `unknown` and asks again.

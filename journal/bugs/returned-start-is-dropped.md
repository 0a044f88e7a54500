# A start that a new leader refused still counted against the rate

**Fixed. Found by** simulator seed 820003185 at a372317d, with no fault but slow disks.

**How it showed.** Under a rate of one a second and a concurrency, a poll waited 1.1 s and got nothing, though no job had started for two seconds.

**Cause.** The job's shard had been handed over. A new leader records no limited start until the queue's leases have been counted, so it refused this one.
The dispatcher returned the unused start in the request that asked for the count. An issuer hands out nothing while it counts, and it also skipped taking starts back.

**Fix.** It takes them back while it counts.

**Wrong guess.** That the dispatcher's 128 KB were too few. It had 30 KB free, and the job was in its buffer.

**Test.** `ReturnedStartTest`, in which the job started after 1,136 ms before the fix.

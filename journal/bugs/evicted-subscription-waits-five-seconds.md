# A subscription that both dispatchers evicted came back only after 5 s

**Open.** **Found by** simulator seed 104, in calm weather, on an unpublished build after c2ba020fe.

**How it shows.** The run failed `OFFERED_WITHIN_A_SECOND`. Both dispatchers had 64 KB. They ended an idle worker's subscription with `dispatch_memory_full`, at 4.06 and 4.13 s. A job of its queue was saved at 6.85 s, and the client subscribed again only at 9.07 s.
The seed passes on later builds, though nothing was fixed.

**Cause.** Workers that do not fit in dispatch memory take turns. A client that is put off asks again after `Feeds.RETRY_WHEN_FULL_MILLIS`, and no dispatcher calls it back sooner. So this is a case of [workers-beyond-memory-take-turns.md](workers-beyond-memory-take-turns.md), which has the options.

**Test.** None repeats this run, as its build is gone. That entry's test shows the wait in the dispatcher's model.

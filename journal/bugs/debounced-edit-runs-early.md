# A debounced edit ran without its delay

**Found by** an independent, model-run test of `max_delay_ms`, on real nodes.

**How it showed.** A job was edited while it waited for a busy worker, and started much later with that edit. A further edit in its first second ran within 0.2 s, though its delay was 2 s.

**Cause.** The shard keeps the time of the first edit since the job went to a dispatcher, in case an older payload has started there. It kept that time after the dispatcher had given the job back and been sent the newer payload.

**Fix.** The relay says whether the dispatcher has the newest payload. If so, this edit is the first that it can have missed. It costs nothing.

**Test.** `EditsTest.anEditThatHasRunSinceItsWaitAtTheDispatcherBoundsNoLaterOne`.

# A dispatcher ended a round while its relay was still opening it

**Found by** [a trace of late jobs on starved nodes](late-jobs-on-starved-nodes.md) (K68).

**How it showed.** A relay opened a round and had to begin another at once, twice in a row. Each cost over a second, in which the shard's jobs went nowhere.

**Cause.** Until it has read `Opened`, a relay sends no heartbeat but repeats `Open`. The dispatcher ignored the repeats, and ended the round 600 ms after the first. So no round could begin while the relay took that long to read an answer.

**Fix.** Until the first feed, a repeated `Open` counts as word from the shard. No message changes. It is as safe as a heartbeat: a cancel waits for the round to open, or for the lapse that follows the session's end.

**Test.** `SlowOpeningTest`, which failed before.

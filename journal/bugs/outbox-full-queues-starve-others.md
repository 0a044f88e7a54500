# Sixty full queues stopped the outbox for all others

**Fixed.** An independent, model-run test of 0.5.0 found it. A row of a queue with room still waited after 60 s.

**Cause.** A refused queue was left out for a second, and each claim of 4 MB found only one or two of them. The first hold ended before the last began.

**Fix.** A full queue is tried again with one row. Holds go by a clock that rounds with a refusal set back, so those get at most half of the relay's time even if queues keep filling up. That row now takes 0.4 s.

**Test.** `HeldQueuesTest`.

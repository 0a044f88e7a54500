# A FIFO queue that is deleted while in use still holds IDs

**Found by** an independent, model-run test on real processes. **Open**, with no test yet.

**How it shows.** Four threads send, receive and delete while `DeleteQueue` runs. The queue is created again, and their last deduplication IDs are sent to it. Some are accepted and never come.

**Cause**, from reading. `Deleting.mark` takes its bound before the deletion is in force. A message that is saved and completed in between keeps its stand-in, as `Policies.isOfDeletedQueue` is false for it. `purgeLateSends` has a bound that could raise the label.
